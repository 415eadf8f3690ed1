#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""CHANGELOG: "disks that take turns lose no flow and no verdict". P2: complete only if every flow is saved.

A cluster of one host has two disks, and opens a coflow. With only the first on its list it takes batch 0, and with only the second batch 1. Both are saved and read.
It restarts with both disks, and the coflow is sealed. It must not be complete without one of them. `--control` has both disks for batch 1. Needs root, for tmpfs.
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


def add(number):
    data = os.urandom(50_000)
    flows = [{"from": 0, "to": 0, "path": c.file(str(number), data)}]
    status, body = c.call(0, "PUT", f"{url}/batches/{number}", {"flows": flows})
    assert status < 300, body
    assert c.call(0, "GET", f"{url}/flows/{number}/0")[1] == data


run("ip", "link", "set", "lo", "up")
# Only 0.5.0 lets a lone host's open coflow go on when a disk has left the list.
NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
with Cluster(1) as c:
    disks = [c.dir + "/a", c.dir + "/b"]
    try:
        for disk in disks:
            run("mount", "--mkdir", "-t", "tmpfs", "disk", disk + ".device")
            run("mount", "--mkdir", "--bind", disk + ".device", disk)
        both = 'dir = ["%s/d", "%s/d"]' % tuple(disks)
        c.boot(lambda host, text: text.replace('dir = "data"', both))
        url = c.submit(0, {"open": True})[0]
        time.sleep(2)
        c.restart_with(disks, disks[:1], alone=True)
        add(0)
        time.sleep(2)
        c.restart_with(
            disks, disks if "--control" in sys.argv else disks[1:], alone=True
        )
        add(1)
        time.sleep(2)
        rig.BINARY = NEW
        c.restart_with(disks, disks)
        time.sleep(4)
        c.call(0, "POST", url + "/seal")
        end = c.call(0, "GET", url + "?wait_ms=10000")[1]
        reads = [c.call(0, "GET", f"{url}/flows/{n}/0", timeout=5) for n in (0, 1)]
    finally:
        subprocess.run(
            ["umount", "--lazy", *disks, *[d + ".device" for d in disks]], check=False
        )
reads = [status if status == 200 else body["code"] for status, body in reads]
finish(
    end["state"] == "failed" or reads == [200, 200],
    "with both disks back the coflow is %s with %d flows, and its two batches give %s"
    % (end["state"], end["flows"], reads),
)
