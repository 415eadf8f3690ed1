#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md: "Segments describe themselves, through punches and compactions. So a start whose journal is damaged, absent, or behind ... finds the flows in them."

Host 0 of three has `direct_io = false`. One coflow is released, and its space is punched out. The power is then cut, and the host starts and serves a later coflow's flows.
At some later start its journal is absent. Those flows are intact, and their sources are gone. `--control` kills the daemon instead of the power. Needs root, for a loop device.
"""

import fcntl
import glob
import os
import struct
import subprocess
import sys
import time

from rig import MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )

SHUTDOWN, NO_FLUSH = 0x8004587D, struct.pack("I", 2)


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def complete(data):
    path = c.file("source", data)
    url = c.submit(1, {"flows": [{"from": 1, "to": 0, "path": path}]})[0]
    assert c.outcome(1, url, 20) == "complete"
    os.unlink(path)
    return url, data


def reads():
    bodies = [(c.call(0, "GET", url + "/flows/0/0")[1], data) for url, data in kept]
    return [body["code"] for body, data in bodies if body != data]


def edit(host, text):
    ours = text.replace('dir = "data"', f'dir = "{disk}/d"')
    return text if host else ours.replace("direct_io = true", "direct_io = false")


run("ip", "link", "set", "lo", "up")
with Cluster(3) as c:
    disk = c.dir + "/a"
    run("truncate", "-s", "1G", disk + ".image")
    run("mkfs.ext4", "-q", disk + ".image")
    run("mount", "--mkdir", "-o", "loop", disk + ".image", disk)
    try:
        c.boot(edit)
        early = [complete(os.urandom(100_000))[0] for _ in range(12)]
        kept = [complete(os.urandom(MIB)) for _ in range(8)]
        for url in early:
            assert c.call(1, "DELETE", url)[0] == 200
        time.sleep(13)
        if "--control" not in sys.argv:
            handle = os.open(disk, os.O_RDONLY)
            fcntl.ioctl(handle, SHUTDOWN, NO_FLUSH)
            os.close(handle)
        c.kill(0)
        run("umount", disk)
        run("mount", "-o", "loop", disk + ".image", disk)
        c.start(0)
        assert reads() == []
        c.kill(0)
        list(map(os.unlink, glob.glob(disk + "/d/segment-journal-*")))
        c.start(0)
        lost, marks = reads(), glob.glob("*.kept-from-*", root_dir=disk + "/d")
    finally:
        subprocess.run(["umount", "--lazy", disk], check=False)
finish(
    not lost, f"of 8 intact flows, {len(lost)} give {set(lost)}; the start left {marks}"
)
