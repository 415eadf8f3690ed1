#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""Once faults are healed, every admitted coflow gets a verdict.

A cluster of one host has two disks, and opens a coflow. With only the first on its list it takes batches 0 and 1. With only the second it takes batch 5. The
first is then mounted while it runs, and the coflow is sealed.
`--control` brings the first disk back at a restart instead. Needs root, for tmpfs.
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
        c.boot(
            lambda host, text: text.replace('dir = "data"', both).replace(
                "call_timeout_ms = 20000", "call_timeout_ms = 3000"
            )
        )
        url = c.submit(0, {"open": True})[0]
        time.sleep(2)
        c.restart_with(disks, disks[:1], alone=True)
        add(0)
        add(1)
        time.sleep(2)
        c.restart_with(disks, disks[1:], alone=True)
        add(5)
        rig.BINARY = NEW
        if "--control" in sys.argv:
            time.sleep(2)
            c.restart_with(disks, disks)
        else:
            time.sleep(2)
            c.restart_with(disks, disks[1:])
            run("mount", "--bind", disks[0] + ".device", disks[0])
        time.sleep(4)
        c.call(0, "POST", url + "/seal")
        end = c.call(0, "GET", url + "?wait_ms=10000")[1]
    finally:
        subprocess.run(
            ["umount", "--lazy", *disks, *[d + ".device" for d in disks]], check=False
        )
finish(
    end["state"] in ("complete", "failed"),
    "the sealed coflow is %s with %d of %d flows saved"
    % (end["state"], end["flows_saved"], end["flows"]),
)
