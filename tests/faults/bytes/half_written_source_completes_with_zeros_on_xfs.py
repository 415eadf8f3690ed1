#!/usr/bin/env python3
"""On XFS, a failed writeback leaves a hole in a source whose end is still unwritten. The coflow must not complete with zeros.

Promise: P1, and docs/sources.md: a source that is not bound is opened after its call's first second only on proof that the
kernel has lost none of it.

Steps: a source is submitted while its sender is paused. After 2 s its first 4 MiB are written out during a brief outage of the
disk. The map of free blocks is not cached, so XFS finds no blocks, and leaves a hole. The pages are then evicted.
In one case the source is the first extent of a spill file, whose producer hears of the error in a sync and goes on appending.
In the other it is a finished file of 8 MiB, and another program takes the error.
Expected: a failure, or the submitted bytes. With --control the disk does not fail.
It needs root, FUSE and loop devices.
"""

import contextlib
import ctypes
import errno
import os
import time

from device import run
from rig import MIB, Cluster, finish
from rigs.absence import RECEIVER, SENDER, Call, away, one_flow
from rigs.mishaps import CONTROL, xfs_device

HALF, WRITE_AND_WAIT, WAIT = 4 * MIB, 7, 4
DATA, ERROR = os.urandom(2 * HALF), 0 if CONTROL else errno.EIO


def cold_disk(base, point):
    """It has an empty file, and has allocated no block since its mount."""
    disk = xfs_device(base, point)
    open(point + "/source", "w").close()
    run("umount", point)
    run("mount", "-o", "loop", disk.node, point)
    return disk


def evict(file):
    os.posix_fadvise(file, 0, HALF, os.POSIX_FADV_DONTNEED)


def spill(c, disk, file):
    os.write(file, DATA[:HALF])
    extents = [{"path": disk.point + "/source", "offset": 0, "length": HALF}]
    call = Call(c, {"flows": [{"from": SENDER, "to": RECEIVER, "extents": extents}]})
    time.sleep(2)
    disk.error = ERROR
    with contextlib.suppress(OSError):
        os.fdatasync(file)
    disk.error = 0
    evict(file)
    os.write(file, DATA[HALF:])
    return call, DATA[:HALF]


def finished(c, disk, file):
    os.write(file, DATA)
    call = Call(c, one_flow(disk.point + "/source"))
    time.sleep(2)
    for error, flags in (ERROR, WRITE_AND_WAIT), (0, WAIT):
        disk.error, first_half = error, map(ctypes.c_int64, (0, HALF))
        ctypes.CDLL(None).sync_file_range(file, *first_half, flags)
    evict(file)
    return call, DATA


def end_of(c, disk, case):
    with away(c, "paused"):
        file = os.open(disk.point + "/source", os.O_WRONLY)
        call, data = case(c, disk, file)
        os.close(file)
    end = call.end(data)
    if end == "wrong bytes":
        got = c.call(RECEIVER, "GET", call.url + "/flows/0/0")[1]
        zeros = len(got) - len(got.lstrip(b"\0"))
        return f"complete, and the first {zeros} of {len(got)} bytes are zeros"
    return end


with Cluster(6) as c:
    cases = {it.__name__: it for it in (spill, finished)}
    disks = {it: cold_disk(f"{c.dir}/{it}", f"{c.root}/{it}") for it in cases}
    c.boot()
    ends = {it: end_of(c, disks[it], cases[it]) for it in cases}
    c.kill(SENDER)
    for disk in disks.values():
        disk.remove()
allowed = {"ok"} if CONTROL else {"ok", "source_missing", "source_changed"}
finish(set(ends.values()) <= allowed, f"the coflows end {ends}")
