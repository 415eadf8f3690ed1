#!/usr/bin/env python3
# Mechanism: the store's files
"""docs/storage.md: "Removing a disk" after moving its `segment-*` files to another directory keeps all data. "That directory may be new."

An operator moves a lone host to a new disk, and starts it once on the new directory before moving the files. The coflow that was
complete, whose source has been cleaned up, must then be complete and readable, and so must one that completed in between.
With --control the files are moved before that start. With --idle nothing happens during it."""

import glob
import os
import sys

from rig import MIB, Cluster, finish


def save():
    data = os.urandom(MIB)
    source = c.file("source", data)
    url, _, _ = c.submit(0, {"flows": [{"from": 0, "to": 0, "path": source}]})
    assert c.outcome(0, url, 20) == "complete"
    os.remove(source)
    return url, data


def stop():
    c.daemons[0].terminate()
    assert c.daemons.pop(0).wait() == 0


def move():
    for path in glob.glob(c.home(0) + "/data/segment-*"):
        os.rename(path, new + "/" + os.path.basename(path))


def look(url, data):
    body = c.call(0, "GET", url + "/flows/0/0", timeout=25)[1]
    return c.outcome(0, url, 0), "read" if body == data else body["code"]


with Cluster(1) as c:
    c.boot()
    saved, new = [save()], c.home(0) + "/new"
    stop()
    os.mkdir(new)
    config = open(c.home(0) + "/tagflow.toml").read()
    with open(c.home(0) + "/tagflow.toml", "w") as out:
        out.write(config.replace('dir = "data"', 'dir = "new"'))
    if "--control" in sys.argv:
        move()
    elif "--idle" not in sys.argv:
        c.let_found()
    c.start(0)
    if "--idle" not in sys.argv:
        saved.append(save())
    stop()
    move()
    answers = []
    for _ in range(2):
        c.start(0)
        answers += [look(*it) for it in saved]
        c.kill(0)
finish(
    set(answers) == {("complete", "read")},
    "the coflows from before and after the first start give %s, at the next two starts"
    % answers,
)
