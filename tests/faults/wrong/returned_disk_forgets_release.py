#!/usr/bin/env python3
"""storage.md: where disks have taken turns, "the records come from the latest journal, with the registers and releases that only another has".

A cluster of one host has two disks and a complete coflow. With only the first disk on its list it releases it, and is killed at once. It starts twice with only the second, and takes
no call. With both back, the release must stand. `--control` waits 2 s before the kill. Needs root, for tmpfs.
"""

import os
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


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


run("ip", "link", "set", "lo", "up")
with Cluster(1) as c:
    disks = [c.dir + "/a", c.dir + "/b"]
    try:
        for disk in disks:
            run("mount", "--mkdir", "-t", "tmpfs", "disk", disk + ".device")
            run("mount", "--mkdir", "--bind", disk + ".device", disk)
        both = 'dir = ["%s/d", "%s/d"]' % tuple(disks)
        c.boot(lambda host, text: text.replace('dir = "data"', both))
        flows = [{"from": 0, "to": 0, "path": c.file("a", b"bytes")}]
        url = c.submit(0, {"flows": flows})[0]
        assert c.outcome(0, url, 20) == "complete"
        time.sleep(2)
        c.restart_with(disks, disks[:1], alone=True)
        assert c.call(0, "DELETE", url)[1]["released"]
        time.sleep(2 if "--control" in sys.argv else 0)
        for present in disks[1:], disks[1:], disks:
            c.restart_with(disks, present)
            time.sleep(2)
        end, read = c.call(0, "GET", url)[1], c.call(0, "GET", url + "/flows/0/0")
    finally:
        subprocess.run(
            ["umount", "--lazy", *disks, *[d + ".device" for d in disks]], check=False
        )
finish(
    end["released"],
    f"with both disks back, released is {end['released']}, and a read gives {read}",
)
