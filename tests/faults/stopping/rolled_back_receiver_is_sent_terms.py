#!/usr/bin/env python3
# Upgrades from c847ee3
"""docs/upgrades.md: an unknown message means that "something new is in use too early". A receiver declines an outgrown source, and is
then rolled back to 0.3.0 ($TAGFLOW_OLD; with `--control` it only restarts). No host may warn of an unknown message."""

import os
import shutil
import struct
import sys
import time

import rig


def write(byte, length):
    index = c.file("index", struct.pack(">3Q", 0, length, 2 * length))
    return {"host": 0, "path": c.file("data", byte * 2 * length), "index": index}


def read():
    for _ in range(3):
        c.call(1, "GET", url + "/flows/0/0")
        time.sleep(0.5)


with rig.Cluster(6) as c:
    quota = "[limits]\ntenant_bytes = %d" % rig.MIB
    c.boot(lambda host, text: text.replace("[limits]", quota))
    shuffle = {"senders": [write(b"a", 1000)], "receivers": [{"host": 1}] * 2}
    url = c.submit(2, {"shuffles": [shuffle]})[0]
    assert c.outcome(2, url, 30) == "complete"
    write(b"b", 2 * rig.MIB)
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    read()
    c.stop(1)
    if "--control" not in sys.argv:
        rig.BINARY = os.environ["TAGFLOW_OLD"]
    c.start(1)
    read()
    warned = "does not know" in open(c.home(1) + "/log").read()
rig.finish(not warned, "warned of an unknown message: %s" % warned)
