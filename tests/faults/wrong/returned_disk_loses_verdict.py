#!/usr/bin/env python3
# Upgrades from 2b4d0621
""" "disks that take turns lose no flow and no verdict". Disks may return "at a start or while the daemon runs".

A cluster of one host has two disks, and opens a coflow. With only the first disk on its list it takes a batch and a seal, and the coflow completes.
It restarts twice with only the second, and then the first is mounted while it runs. The coflow must be complete and readable, at the latest after
a restart with both. `--control` brings the first disk back at a restart instead. Needs root, for tmpfs.
"""

import os
import subprocess
import sys
import time

import rig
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


def look():
    body = c.call(0, "GET", url + "/flows/0/0", timeout=3)[1]
    return c.outcome(0, url, 1), "read" if body == DATA else body["code"]


DATA = os.urandom(100_000)
# Only 0.5.0 lets a lone host's open coflow go on when a disk has left the list.
NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
with Cluster(1) as c:
    disks = [c.dir + "/a", c.dir + "/b"]
    try:
        for disk in disks:
            os.mkdir(disk)
            os.mkdir(disk + ".device")
            run("mount", "-t", "tmpfs", "disk", disk + ".device")
            run("mount", "--bind", disk + ".device", disk)
        both = 'dir = ["%s/d", "%s/d"]' % tuple(disks)
        c.boot(lambda host, text: text.replace('dir = "data"', both))
        url, status, body = c.submit(0, {"open": True})
        assert status < 300, body
        time.sleep(2)
        c.restart_with(disks, disks[:1], alone=True)
        flows = [{"from": 0, "to": 0, "path": c.file("a", DATA)}]
        for call in (
            ("PUT", url + "/batches/0", {"flows": flows}),
            ("POST", url + "/seal"),
        ):
            status, body = c.call(0, *call)
            assert status < 300, body
        assert c.outcome(0, url, 20) == "complete" and look() == ("complete", "read")
        time.sleep(2)
        rig.BINARY = NEW
        c.restart_with(disks, disks[1:])
        time.sleep(2)
        c.restart_with(disks, disks[1:])
        if "--control" in sys.argv:
            time.sleep(2)
            c.restart_with(disks, disks)
        else:
            run("mount", "--bind", disks[0] + ".device", disks[0])
        time.sleep(6)
        back = look()
        time.sleep(2)
        c.restart_with(disks, disks)
        time.sleep(3)
        after = look()
        end = c.call(0, "POST", url + "/cancel")[1].get("state")
    finally:
        subprocess.run(
            ["umount", "--lazy", *disks, *[d + ".device" for d in disks]], check=False
        )
finish(
    after == ("complete", "read") and end == "complete",
    "with both disks back the complete coflow gives %s, after a restart %s, and a cancel then answers %s"
    % (back, after, end),
)
