#!/usr/bin/env python3
# Upgrades from c847ee3
"""upgrades.md: across a roll-back and an upgrade, "unfinished coflows stay".

A lone host's disk is removed as storage.md says. The host is rolled back, gets that directory back as it was left, and is upgraded again. An open coflow must
still answer, as no file is away. With --control the directory's `stopped-*` file is removed first."""

import glob
import os
import shutil
import sys

import rig
from rig import Cluster, finish

NEW, OLD = rig.BINARY, os.path.abspath(os.environ["TAGFLOW_OLD"])


def start(binary, *dirs):
    rig.BINARY = binary
    c.start_on(*dirs)


def edit(_, text):
    text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 3000")
    return text.replace('dir = "data"', 'dir = ["a", "b"]')


with Cluster(1) as c:
    c.boot(edit)
    url = c.submit(0, {"open": True})[0]
    c.stop(0)
    for path in glob.glob(c.home(0) + "/a/segment-*"):
        shutil.move(path, c.home(0) + "/b")
    start(NEW, "b")
    c.stop(0)
    if "--control" in sys.argv:
        os.remove(*glob.glob(c.home(0) + "/a/stopped-*"))
    start(OLD, "a", "b")
    assert c.outcome(0, url, 0) == "open"
    c.stop(0)
    start(NEW, "a", "b")
    status, body = c.call(0, "GET", url)
finish(status == 200, "the coflow gives %s" % body.get("message", body.get("state")))
