#!/usr/bin/env python3
"""A bind mount that is made from a data disk's bind mount must not pass for a new disk when that one is missing.

Promise (storage.md): the daemon remembers the mount points "that it has seen, bind mounts included", and "Nothing is
written under them until a disk is mounted".

Steps: disk/real is bound at mid, and mid/x at var/vol, where var is a file system of its own. A host saves a flow there.
At the next start mid is not bound, so var/vol shows an empty mid/x of the system's disk.
With --control var is no file system of its own.
"""

import glob
import os
import sys

from device import Image, run
from pool import limits
from rig import finish
from rigs.second_disk import SecondDisk


def bind(source, point):
    os.makedirs(source, exist_ok=True)
    run("mount", "--mkdir", "--bind", source, point)


with SecondDisk(1) as c:
    c.found(limits(call_timeout_ms=2000), only=[])
    home = c.home(0)
    Image(home + "/disk.img", home + "/disk")
    if "--control" not in sys.argv:
        Image(home + "/var.img", home + "/var")
    bind(home + "/disk/real", home + "/mid")
    bind(home + "/mid/x", home + "/var/vol")
    c.start_on(home + "/var/vol/d")
    assert c.settled()
    saved = c.save(0, 0, 1000)
    c.stop(0)
    run("umount", home + "/var/vol", home + "/mid")
    bind(home + "/mid/x", home + "/var/vol")
    c.start(0)
    got = c.check(0, *saved) if c.daemons[0].poll() is None else "no daemon"
    made = bool(glob.glob(home + "/mid/x/d/format-*"))
finish(not made, f"a new store was made: {made}; the saved flow gives {got}")
