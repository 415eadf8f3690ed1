#!/usr/bin/env python3
# Mechanism: the store's files
# Upgrades from c847ee3
"""storage.md: the first start after 0.3.0 ($TAGFLOW_OLD) has the segments that it punched rewritten. Until then their flows need the journal.

0.3.0 punches holes before complete flows, and another program leaves 12 MiB of the disk free. Within 20 s of the upgrade the rewrite must be done,
or the log or `GET /v1/host` must speak of it, with `handovers_left` above 0. `--control` leaves the other program out.
"""

import glob
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import rig
from rig import MIB, Cluster, finish

NEW, rig.BINARY = rig.BINARY, os.path.abspath(os.environ["TAGFLOW_OLD"])


def save(size):
    path = c.file("source", os.urandom(size))
    url = c.submit(0, {"flows": [{"from": 0, "to": 0, "path": path}]})[0]
    assert c.outcome(0, url, 20) == "complete"
    return url


def await_(done):
    end = time.time() + 20
    while not done() and time.time() < end:
        time.sleep(0.2)
    return done()


def waiting():
    return glob.glob("*.to-rewrite", root_dir=disk + "/d")


def is_told():
    host = c.call(0, "GET", "/v1/host")[1]
    said = str(host) + Path(c.home(0), "log").read_text()
    return host["handovers_left"] > 0 and bool(re.search("(?i)rewrit", said))


with Cluster(1) as c:
    disk = c.dir + "/disk"
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "d", disk], check=True)
    try:
        c.boot(lambda _, text: text.replace('dir = "data"', f'dir = "{disk}/d"'))
        urls = [save(size) for size in [MIB, 4 * MIB] * 10]
        used = shutil.disk_usage(disk).used
        for url in urls[::2]:
            assert c.call(0, "DELETE", url)[0] == 200
        assert await_(lambda: shutil.disk_usage(disk).used < used - 8 * MIB)
        c.daemons[0].terminate()
        c.daemons.pop(0).wait(20)
        if "--control" not in sys.argv:
            free = shutil.disk_usage(disk).free
            Path(disk, "other").write_bytes(bytes(free - 12 * MIB))
        old = set(glob.glob(disk + "/d/segment-[0-9]*"))
        rig.BINARY = NEW
        c.start(0)
        good, left = await_(lambda: not waiting() or is_told()), waiting()
        assert left or old - set(glob.glob(disk + "/d/segment-[0-9]*")), "none was due"
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
finish(good, f"{len(left)} segments wait" + ("" if good else ", and nothing says so"))
