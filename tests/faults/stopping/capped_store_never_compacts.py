#!/usr/bin/env python3
# Takes minutes
# Mechanism: the store's files
""" "Released space is freed within about 5 s, and live flows hold at most about twice their size".

A receiver has small coflows in segments that were written before `storage.max_bytes` was set (or, with `--old PATH`, under
the same cap by that earlier binary). It is nearly at its cap. Then 3 coflows of 4 are released. Their space must come back, and
a coflow of a quarter of the cap must be admitted. With `--control` the cap is set from the start.
"""

import glob
import os
import sys
import time

import rig
from rig import MIB, Cluster, finish, new_id

CAP, NEW = 32 * MIB, rig.BINARY
old = sys.argv[sys.argv.index("--old") + 1] if "--old" in sys.argv else None
from_start = old or "--control" in sys.argv
capped = lambda text: text.replace("[storage]", "[storage]\nmax_bytes = %d" % CAP)
du = lambda: sum(
    os.stat(p).st_blocks * 512 for p in glob.glob(c.home(1) + "/data/segment-[0-9]*")
)


def submit(path):
    url = "/v1/coflows/" + new_id()
    flow = {"from": 0, "to": 1, "path": path, "bytes": os.path.getsize(path)}
    body = c.call(0, "PUT", url + "?wait_ms=20000", {"flows": [flow]})[1]
    return url, (body.get("failure") or body).get("code") or body["state"]


with Cluster(4) as c:
    rig.BINARY = old or NEW
    c.boot(lambda host, text: capped(text) if from_start else text)
    small, urls = c.file("small", os.urandom(3900)), []
    while len(urls) % 64 or du() < CAP * 0.9:
        url, state = submit(small)
        assert state == "complete", state
        urls.append(url)
    rig.BINARY = NEW
    for host in range(4):
        c.daemons[host].terminate()
        c.daemons.pop(host).wait()
        path = c.home(host) + "/tagflow.toml"
        text = open(path).read()
        with open(path, "w") as out:
            out.write(text if from_start else capped(text))
        c.start(host)
    before = du()
    for number, url in enumerate(urls):
        if number % 4:
            assert c.call(0, "DELETE", url)[0] == 200
    live, end = len(urls) // 4 * 3900, time.time() + 40
    while du() > 2.2 * live and time.time() < end:
        time.sleep(1)
    time.sleep(2)
    after, state = du(), submit(c.file("large", os.urandom(CAP // 4)))[1]
finish(
    after <= 2.2 * live and state == "complete",
    "segments held %.1f MiB before the releases and %.1f after, for %.1f live, under a cap of 32; a coflow of 8 MiB got `%s`"
    % (before / MIB, after / MIB, live / MIB, state),
)
