#!/usr/bin/env python3
"""docs/storage.md: a host whose directories were restored from files notices, and waits.

A lone host's disk is restored from a backup that lacks a coflow. It gets a second disk, and the first is mounted after
the daemon's start, or before the start after that.

Expected: "unavailable" until `tagflow restore accept`, and never "not_found".
"""

import shutil

from pool import until
from rig import finish
from rigs.second_disk import SecondDisk

answers = []
for restarts in True, False:
    with SecondDisk(1) as c:
        [disk], home = c.found_on_a(), c.home(0)
        kept = c.save(0, 0, 1_000)
        c.stop(0)
        shutil.copytree(home + "/a/d", home + "/backup")
        c.start(0)
        url, _ = c.save(0, 0, 1_000)
        c.stop(0)
        shutil.rmtree(home + "/a/d")
        shutil.copytree(home + "/backup", home + "/a/d")
        disk.detach()
        c.start_with(0, "ab")
        restarts and c.stop(0)
        disk.mount()
        restarts and c.start(0)
        assert until(lambda: c.info(0).get("epoch"), 60)
        c.await_disks(0)
        answers.append(c.outcome(0, url, 0))
        c.restore("accept")
        assert until(lambda kept=kept: c.check(0, *kept) == "ok", 60)
finish(answers == ["unavailable"] * 2, f"the later coflow gives {answers}")
