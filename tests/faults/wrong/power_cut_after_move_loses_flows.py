#!/usr/bin/env python3
# Mechanism: the store's files
"""A power cut loses no saved flow. Removing a disk as storage.md says keeps all data.

Host 0 of three is stopped cleanly, its first disk's `segment-*` files are moved to its second with `mv`, and it starts without the first. It serves its
flows. Eight seconds later its power is cut, by shutting both file systems down. The sources are gone. `--control` runs `sync` after `mv`. Needs root, for loop devices.
"""

import fcntl
import glob
import os
import struct
import subprocess
import sys
import time

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )

SHUTDOWN, NO_FLUSH = 0x8004587D, struct.pack("I", 2)


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def reads():
    bodies = [c.call(0, "GET", f"{url}/flows/0/{n}", timeout=30)[1] for n in range(8)]
    return [body["code"] for body, data in zip(bodies, DATA) if body != data]


run("ip", "link", "set", "lo", "up")
DATA = [os.urandom(500_000) for _ in range(8)]
with Cluster(3) as c:
    a, b = disks = [c.dir + "/a", c.dir + "/b"]
    try:
        for disk in disks:
            run("truncate", "-s", "1G", disk + ".image")
            run("mkfs.ext4", "-q", disk + ".image")
            run("mount", "--mkdir", "-o", "loop", disk + ".image", disk)
        both = f'dir = ["{a}/d", "{b}/d"]'
        c.boot(lambda host, text: text if host else text.replace('dir = "data"', both))
        paths = [c.file(str(n), data) for n, data in enumerate(DATA)]
        url = c.submit(
            1, {"flows": [{"from": 1, "to": 0, "path": it} for it in paths]}
        )[0]
        assert c.outcome(1, url, 20) == "complete"
        list(map(os.unlink, paths))
        daemon = c.daemons.pop(0)
        daemon.terminate()
        daemon.wait()
        if not glob.glob(a + "/d/segment-[0-9]*"):
            a, b = b, a
        run("mv", *glob.glob(a + "/d/segment-*"), b + "/d")
        if "--control" in sys.argv:
            run("sync", "--file-system", b)
        config = c.home(0) + "/tagflow.toml"
        text = open(config).read().replace(both, f'dir = "{b}/d"')
        open(config, "w").write(text)
        c.start(0)
        assert reads() == []
        time.sleep(8)
        for disk in disks:
            handle = os.open(disk, os.O_RDONLY)
            fcntl.ioctl(handle, SHUTDOWN, NO_FLUSH)
            os.close(handle)
        c.kill(0)
        for disk in disks:
            run("umount", disk)
            run("mount", "-o", "loop", disk + ".image", disk)
        c.start(0)
        lost, left = reads(), len(glob.glob(a + "/d/segment-[0-9]*"))
    finally:
        subprocess.run(["umount", "--lazy", *disks], check=False)
finish(
    not lost,
    f"of 8 flows, {len(lost)} give {set(lost)}, and the old disk has {left} segments",
)
