#!/usr/bin/env python3
"""A coflow must not complete with a part of each of two versions of one file. No fault.

A closed file of 1 MiB is added as a batch. Once that is saved, a file of 2 MiB takes its place, and its second half is added. That is done by a
rename, and by a rewrite in place, and each coflow must fail. A file that is only appended to must complete, although its first batch gave no length."""

import os

from rig import MIB, Cluster, finish

OLD, NEW = b"o" * MIB, b"n" * MIB


def rename(name):
    os.rename(c.file("draft", NEW * 2), c.root + "/" + name)


def rewrite(name):
    c.file(name, NEW * 2)


def append(name):
    with open(c.root + "/" + name, "ab") as spill:
        spill.write(NEW)


def play(change):
    path, url = c.file(change.__name__, OLD), c.submit(2, {"open": True})[0]
    flow = {"from": 0, "to": 1, "extents": [{"path": path}]}
    assert c.call(2, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert c.check(1, url, OLD) == "ok"
    change(change.__name__)
    flow["extents"][0]["offset"] = MIB
    c.call(2, "PUT", url + "/batches/1", {"flows": [flow]})
    c.call(2, "POST", url + "/seal")
    return c.outcome(2, url, 20)


with Cluster(3) as c:
    c.boot()
    ends = [play(change) for change in (rename, rewrite, append)]
finish(
    ends == ["source_changed", "source_changed", "complete"],
    "a rename ends %s, a rewrite %s, and an append %s" % tuple(ends),
)
