#!/usr/bin/env python3
"""A source's disk is unmounted, and an older file of its name lies beneath. The coflow must not complete with that one.

Promise (docs/sources.md): a coflow completes only with the bytes that its files had during their call.

Steps: a synced file is submitted while its sender is paused or down, and its disk is unmounted at once. Or it is late, and the disk
is unmounted while a running sender awaits it. The older file is on ext4 or tmpfs. In one case the disk has only a link on the path.
Expected: `source_changed`. With --control the disk stays, and each must complete. It needs root and loop devices.
"""

import contextlib
import os
import time

from device import Image, run
from pool import until
from rig import Cluster, finish, new_id
from rigs.absence import AWAY_S, FRONT, Call, away, mounted, one_flow, sync
from rigs.mishaps import CONTROL

OLD, NEW = os.urandom(1000), os.urandom(1000)


def put(c, folder, data, is_linked):
    target = sync(c.file("ext4/" + new_id() if is_linked else folder + "/draft", data))
    path = f"{c.root}/{folder}/part"
    os.symlink(target, path) if is_linked else os.rename(target, path)


def end_of(c, beneath, fault, is_linked=False):
    folder = f"{beneath}/{new_id()}"
    os.mkdir(point := f"{c.root}/{folder}")
    put(c, folder, OLD, is_linked)
    Image(f"{c.dir}/{new_id()}", point)
    fault and put(c, folder, NEW, is_linked)
    time.sleep(0.5)
    with away(c, fault) if fault else contextlib.nullcontext():
        call = Call(c, one_flow(point + "/part", late=not fault))
        assert until(lambda: c.call(FRONT, "GET", call.url)[0] == 200, 30)
        if not fault:
            assert call.future.result()[0] == 200
        if not CONTROL:
            run("umount", "--lazy", point)
        elif not fault:
            put(c, folder, NEW, is_linked)
        time.sleep(AWAY_S if fault else 0)
    return call.end(NEW)


with Cluster(6) as c, mounted(c, ["ext4", "tmpfs"]):
    c.boot()
    cases = [
        (it, fault) for it in ("ext4", "tmpfs") for fault in ("paused", "killed", None)
    ]
    ends = {case: end_of(c, *case) for case in [*cases, ("ext4", "paused", True)]}
wanted = "ok" if CONTROL else "source_changed"
finish(set(ends.values()) == {wanted}, f"the coflows end {ends}")
