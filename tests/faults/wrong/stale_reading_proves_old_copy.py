#!/usr/bin/env python3
# Upgrades from c847ee3
# By way of b0b15fdf
"""No host serves other bytes after the verdict, whatever it has missed.

Under 0.4.0 a flow is read before the verdict, and its receiver's disk is then backed up. The cluster is rolled back to 0.3.0, the receiver loses that disk, and the
source is rewritten, so the coflow completes with new bytes and one more flow. After the next upgrade the sources are gone, and the receiver is restored from
the backup. It must not serve the old bytes. With --control nobody reads before the verdict."""

import os
import shutil
import sys
import time

import rig

NEW, OLD = rig.BINARY, os.path.abspath(os.environ["TAGFLOW_OLD"])
FIRST, SECOND = b"1" * 1000, b"2" * 1000


def restart_all(binary, meanwhile):
    for host in range(4):
        c.kill(host)
    meanwhile()
    rig.BINARY = binary
    for host in range(4):
        c.start(host)


def add(number, path):
    batch = {"flows": [{"from": 1, "to": 1, "path": path}]}
    status, body = c.call(0, "PUT", url + "/batches/%d" % number, batch)
    assert status == 200, body


def lose_disk():
    shutil.copytree(c.home(1) + "/data", c.dir + "/backup")
    shutil.rmtree(c.home(1) + "/data")
    os.mkdir(c.home(1) + "/data")
    c.file("a", SECOND)


def restore_disk():
    shutil.rmtree(c.home(1) + "/data")
    shutil.copytree(c.dir + "/backup", c.home(1) + "/data")
    os.remove(c.root + "/a")
    os.remove(c.root + "/b")


with rig.Cluster(4) as c:
    rig.BINARY = os.environ["TAGFLOW_MIDDLE"]
    c.boot()
    url, status, body = c.submit(0, {"open": True})
    assert status == 200, body
    add(0, c.file("a", FIRST))
    if "--control" in sys.argv:
        time.sleep(2)
    else:
        assert c.call(1, "GET", url + "/flows/0/0") == (200, FIRST)
    restart_all(OLD, lose_disk)
    add(1, c.file("b", b"other"))
    c.call(0, "POST", url + "/seal")
    assert c.outcome(0, url, 30) == "complete"
    assert c.call(1, "GET", url + "/flows/0/0") == (200, SECOND)
    restart_all(NEW, restore_disk)
    status, body = c.call(1, "GET", url + "/flows/0/0")
rig.finish(
    body == SECOND or status == 410,
    "the read gives %d %s" % (status, body[:4] if status == 200 else body),
)
