#!/usr/bin/env python3
"""docs/storage.md: "If the disk comes first, the daemon starts again from it, in the same process."

A host waits for the disk with its only journal. Its binary is replaced by a rename, as a package's upgrade does. The
disk is mounted. Expected: it serves. Came: it exits with "cannot start again". --control leaves the binary alone.
"""

import os
import shutil
import sys

import rig
from pool import until
from rigs.second_disk import SecondDisk

with SecondDisk(1) as c:
    real, rig.BINARY = rig.BINARY, shutil.copy(rig.BINARY, c.dir + "/tagflow")
    [disk] = c.found_on_a()
    saved = c.save(0, 0, 1000)
    c.stop(0)
    disk.detach()
    c.start_with(0, "ab")
    if "--control" not in sys.argv:
        os.rename(shutil.copy(real, c.dir + "/new"), rig.BINARY)
    disk.mount()
    until(lambda: c.daemons[0].poll() is not None or c.check(0, *saved) == "ok", 20)
    code, read = c.daemons[0].poll(), c.check(0, *saved)
rig.finish(read == "ok", f"the daemon's exit status is {code}, and a read gives {read}")
