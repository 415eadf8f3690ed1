#!/usr/bin/env python3
"""docs/membership.md: a founder waits for each listed disk, and founds its cluster once that is read or given up.

A lone founder with no journal misses a disk, which turns out to be empty. Another's is given up.
"""

import shutil

from pool import until
from rig import finish
from rigs.second_disk import SecondDisk

epochs = []
for gives_up in False, True:
    with SecondDisk(1) as c:
        [disk], home = c.found_on_a(), c.home(0)
        c.stop(0)
        shutil.rmtree(home + "/a/d")
        c.let_found()
        disk.detach()
        c.start_with(0, "ab")
        epochs.append(c.info(0)["epoch"])
        if gives_up:
            assert c.command(0, "disk", "remove", "--give-up", home + "/a/d")
        else:
            disk.mount()
        assert until(lambda: c.info(0).get("epoch"), 60) and c.settled()
        assert c.check(0, *c.save(0, 0, 1_000, issued=gives_up)) == "ok"
finish(epochs == [0, 0], f"without their disks the founders were at epochs {epochs}")
