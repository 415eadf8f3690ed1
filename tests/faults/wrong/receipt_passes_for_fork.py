#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""The changelog: disks that take turns fail a lone host's coflow only if it "took different batches" with each.
A lone host with two disks has an open coflow with one saved batch. It runs for 4 s with only the second disk on its list, and gets no call. With only the
first it then takes another batch. With both disks back the coflow is sealed, and must complete with both batches. With `--control` the first batch comes
after the second disk's turn, so the steward has no receipt to note in that."""

import os
import re
import sys
import time

import rig
from rig import Cluster, finish

CONTROL = "--control" in sys.argv


def restart_on(*disks):
    c.daemons[0].terminate()
    c.daemons.pop(0).wait(60)
    path = c.home(0) + "/tagflow.toml"
    text = re.sub(r"(?m)^dir = .*", "dir = " + repr(list(disks)), open(path).read())
    with open(path, "w") as out:
        out.write(text)
    c.start(0)


def add(number):
    flows = [{"from": 0, "to": 0, "path": c.file(str(number), data[number])}]
    assert c.call(0, "PUT", "%s/batches/%d" % (url, number), {"flows": flows})[0] == 200


data = [os.urandom(50_000) for _ in range(2)]
# Only 0.5.0 lets a lone host's open coflow go on when a disk has left the list.
NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
with Cluster(1) as c:
    c.boot(lambda host, text: text.replace('dir = "data"', 'dir = ["a", "b"]'))
    url = c.submit(0, {"open": True})[0]
    if not CONTROL:
        add(0)
    time.sleep(4)
    restart_on("b")
    time.sleep(4)
    restart_on("a")
    if CONTROL:
        add(0)
    add(1)
    time.sleep(4)
    rig.BINARY = NEW
    restart_on("a", "b")
    c.call(0, "POST", url + "/seal")
    status = c.call(0, "GET", url + "?wait_ms=10000")[1]
    good = (
        status["state"] == "complete"
        and [c.call(0, "GET", "%s/flows/%d/0" % (url, n))[1] for n in (0, 1)] == data
    )
finish(
    good,
    "the coflow is %s with %d flows %s"
    % (status["state"], status["flows"], status.get("failure", "")),
)
