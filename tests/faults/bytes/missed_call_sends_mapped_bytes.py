#!/usr/bin/env python3
"""docs/sources.md: a coflow completes only with the bytes of its call.

A sender is paused or down while calls name its files. Straight after each answer the file is changed through a memory
map, which moves no time: on tmpfs through a new map, with and without `O_NOATIME`, and on ext4 through one that was
writable during the call. Each coflow must fail with `source_changed`. It needs root and a loop device.
"""

import mmap
import os

from rig import Cluster, finish, new_id
from rigs.absence import Call, miss, mounted, one_flow

OLD, NEW = os.urandom(10_000), os.urandom(10_000)


def map_of(path, flags=0):
    with open(os.open(path, os.O_RDWR | flags), "r+b") as file:
        return mmap.mmap(file.fileno(), 0)


def store(view):
    with view:
        assert view[:] == OLD
        view[:] = NEW


def with_new_map(flags):
    path = c.file("tmpfs/" + new_id(), OLD)
    return Call(c, one_flow(path), lambda: store(map_of(path, flags)))


def with_older_map():
    view = map_of(path := c.file("ext4/" + new_id(), bytes(len(OLD))))
    view[:] = OLD
    return Call(c, one_flow(path), lambda: store(view))


def make_calls():
    return [with_new_map(0), with_new_map(os.O_NOATIME), with_older_map()]


with Cluster(6) as c, mounted(c, ["ext4", "tmpfs"]):
    c.boot()
    ends = {
        fault: [call.end(OLD) for call in miss(c, fault, make_calls)]
        for fault in ("paused", "down")
    }
finish(
    all(it == ["source_changed"] * 3 for it in ends.values()),
    f"a new map, one with O_NOATIME and an older one end {ends}",
)
