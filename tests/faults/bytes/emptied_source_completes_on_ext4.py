#!/usr/bin/env python3
"""On ext4, a failed writeback leaves a source empty while its sender is away. The coflow must not complete with no bytes.

Promise: P1, "never short, empty or mixed data".

Steps: a finished file of 1 MiB is submitted, with no declared size, while its sender is paused or down. After 2 s the kernel
writes it out during a brief outage of its disk. The map of free blocks is not cached, so ext4 finds no blocks, drops the pages
and counts errors. The file then leaves the inode cache, and has the length that its disk knows: none. A change of its DAX flag
stands in for the want of memory that would evict it. The sender returns.
Expected: a failure, or the submitted bytes. With --control the disk does not fail.
It needs root, FUSE and a loop device.
"""

import errno
import os
import subprocess
import time

from device import Device, run
from rig import MIB, Cluster, finish, new_id
from rigs.absence import RECEIVER, Call, away, one_flow
from rigs.mishaps import CONTROL, lose_writeback

DATA = os.urandom(MIB)


def cold_disk(base, point):
    """All of its groups have been used, and none of their maps has been read since its mount."""
    disk = Device(base, point, 1024 * MIB)
    run("fallocate", "--length", "900M", point + "/used")
    run("sync", "-f", point)
    os.unlink(point + "/used")
    run("umount", point)
    run("mount", "-o", "loop,no_prefetch_block_bitmaps", disk.node, point)
    return disk


def end_of(c, disk, absence):
    path = f"{disk.point}/{new_id()}"
    with open(path, "wb") as out:
        out.write(DATA)
    # The file's name is committed, as it is within 5 s.
    os.fsync(directory := os.open(disk.point, os.O_RDONLY))
    os.close(directory)
    with away(c, absence):
        call = Call(c, one_flow(path))
        time.sleep(2)
        if not CONTROL:
            lose_writeback(disk, path, errno.EIO)
        run("chattr", "+x", path)
        subprocess.run(["sync", "-f", disk.point], check=False, capture_output=True)
    end = call.end(DATA)
    if end == "wrong bytes":
        got = c.call(RECEIVER, "GET", call.url + "/flows/0/0")[1]
        return f"complete with {len(got)} of {len(DATA)} bytes"
    return end


with Cluster(6) as c:
    absences = "paused", "killed"
    disks = [cold_disk(f"{c.dir}/{it}", f"{c.root}/{it}") for it in absences]
    c.boot()
    ends = {it: end_of(c, disk, it) for it, disk in zip(absences, disks, strict=True)}
    c.kill(0)
    for disk in disks:
        disk.remove()
allowed = {"ok"} if CONTROL else {"ok", "source_missing", "source_changed"}
finish(set(ends.values()) <= allowed, f"the coflows end {ends}")
