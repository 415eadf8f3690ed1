#!/usr/bin/env python3
"""A source's disk drops off and is mounted again before the first daemon of a boot starts. It must not complete empty.

Promise: P1, and docs/sources.md under "Power cuts".

Steps: the sender's machine has booted, and its daemon has yet to start. So /run is empty, with no record beside its socket.
Two finished files are not synced, one of them preallocated, and are submitted at another host. Three seconds later their disk
drops off, and is mounted again. The daemon starts. No clock is wrong.
Expected: a failure, or the submitted bytes. With --control a daemon has run since the boot, and left its record.
It needs root and a loop device.
"""

import os
import time
from pathlib import Path

from device import Image, run
from rig import MIB, Cluster, finish
from rigs.absence import RECEIVER, SENDER, Call, one_flow
from rigs.mishaps import CONTROL

DATA = os.urandom(MIB)


def end_of(c, call):
    end = call.end(DATA)
    if end == "wrong bytes":
        got = c.call(RECEIVER, "GET", call.url + "/flows/0/0")[1]
        return f"complete with {len(got)} bytes, {got.count(0)} of them zeros"
    return end


with Cluster(6) as c:
    disk = Image(c.dir + "/image", c.root + "/disk")
    c.boot()
    c.stop(SENDER)
    if not CONTROL:
        Path(c.home(SENDER), "api.sock.mounts").unlink()
    sizes = {"plain": {}, "preallocated": {"bytes": len(DATA)}}
    for name in sizes:
        with open(f"{disk.point}/{name}", "wb") as out:
            if name == "preallocated":
                os.posix_fallocate(out.fileno(), 0, len(DATA))
            out.write(DATA)
    # Any sync on the file system, or the next five seconds, would save the names as this does.
    os.fsync(top := os.open(disk.point, os.O_RDONLY))
    os.close(top)
    calls = {it: Call(c, one_flow(f"{disk.point}/{it}", **sizes[it])) for it in sizes}
    time.sleep(3)
    disk.shut_down()
    run("umount", disk.point)
    disk.mount()
    c.start(SENDER)
    ends = {name: end_of(c, call) for name, call in calls.items()}
    disk.detach()
allowed = {"ok", "source_changed", "source_missing"}
finish(set(ends.values()) <= allowed, f"the coflows end {ends}")
