#!/usr/bin/env python3
"""storage.md: a copy in the place of a disk shows, also where files have no time of birth, as on NFS.

Steps: a lone host runs on ext4 with small inodes, which has no such times. It is backed up, completes a coflow, and is
restarted after a remount. It is then restored. Expected: it serves after the remount, and waits after the restore.
"""

import shutil

from device import Image, run
from pool import limits
from rig import finish
from rigs.second_disk import SecondDisk

with SecondDisk(1) as c:
    c.found(limits(call_timeout_ms=2000), only=[])
    home = c.home(0)
    disk = Image(home + "/a.img", home + "/a")
    disk.detach()
    run("mkfs.ext4", "-qF", "-I", "128", disk.path)
    disk.mount()
    c.start_with(0, "a")
    assert c.settled()
    c.stop(0)
    shutil.copytree(home + "/a/d", home + "/backup")
    c.start(0)
    saved = c.save(0, 0, 1000)
    c.stop(0)
    disk.detach(), disk.mount()
    c.start(0)
    remounted = c.check(0, *saved)
    c.stop(0)
    shutil.rmtree(home + "/a/d")
    shutil.copytree(home + "/backup", home + "/a/d")
    c.start(0)
    restored = c.outcome(0, saved[0], 0)
finish(
    (remounted, restored) == ("ok", "unavailable"),
    f"after a remount the flow gives {remounted}, and after the restore its coflow gives {restored}",
)
