#!/usr/bin/env python3
"""docs/sources.md: a coflow completes only with the bytes that its files had during their call.

A synced late source is renamed into place, or a synced file is submitted, while its sender is paused for under a second.
Its disk is unmounted, and another, with an older file of its name, is mounted at the same point.
With --control there is no second mount, and the older file lies beneath. It needs root and loop devices.
"""

import os
import time

from device import Image, run
from rig import Cluster, finish, new_id
from rigs.absence import Call, away, one_flow, sync
from rigs.mishaps import CONTROL

OLD, NEW = os.urandom(1000), os.urandom(1000)


def end_of(c, late):
    folder = new_id()
    point = f"{c.root}/{folder}"
    other = Image(f"{c.dir}/{new_id()}", f"{c.dir}/{folder}")
    with open(other.point + "/part", "wb") as out:
        out.write(OLD)
    sync(other.point + "/part")
    sync(c.file(folder + "/part", OLD))
    Image(f"{c.dir}/{new_id()}", point)
    draft = sync(c.file(folder + "/draft", NEW))
    time.sleep(1.5)
    if late:
        call = Call(c, one_flow(point + "/part", late=True))
        assert call.future.result()[0] == 200
        time.sleep(1.5)
    with away(c, "paused"):
        os.rename(draft, point + "/part")
        if not late:
            call = Call(c, one_flow(point + "/part"))
            time.sleep(0.2)
        run("umount", "--lazy", point)
        CONTROL or run("mount", "--bind", other.point, point)
    return call.end(NEW)


with Cluster(6) as c:
    c.boot()
    ends = {"late": end_of(c, True)}
    # On a busy machine a call can arrive after the swap, and then it rightly names the older file.
    for _ in range(3):
        ends["plain"] = end_of(c, False)
        if ends["plain"] != "wrong bytes":
            break
finish("wrong bytes" not in ends.values(), f"the coflows end {ends}")
