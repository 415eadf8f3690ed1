#!/usr/bin/env python3
"""storage.md: a host whose `segment-*` files were moved "merges them with what is there", and a lone one waits only
"until it starts with the files back, or with their new directory listed".

Steps: a lone host has disks a and b. After a start, a's `reached-` file gets its earlier name back,
as when that start is killed between its two renames. All of a's `segment-*` files are moved to b and synced. It starts on both.
Expected: it serves. Came: it awaits the journal that it has just merged, also after a restart.
With --control that file keeps its name. It needs tests/faults/isolate.
"""

import glob
import os
import subprocess
import sys

import rig
from pool import until
from rigs.second_disk import SecondDisk

with SecondDisk(1) as c:
    c.found_on_a()
    home = c.home(0)
    c.give_b_a_journal(0)
    saved = c.save(0, 0, 1000)
    c.stop(0)
    subprocess.run(["sync", "-f", home + "/a"], check=True)
    before = glob.glob(home + "/a/d/reached-*")
    c.start(0)
    c.stop(0)
    if "--control" not in sys.argv:
        after, *others = glob.glob(home + "/a/d/reached-*")
        os.rename(after, before[0])
        for path in others:
            os.unlink(path)
    c.move("a/d", "b/d")
    subprocess.run(["sync", "-f", home + "/a", home + "/b"], check=True)
    c.start(0)
    c.stop(0)
    c.start(0)
    good = until(lambda: c.check(0, *saved) == "ok", 5)
    answer = c.call(0, "GET", saved[0])[1]
rig.finish(
    good,
    f"with both listed, the coflow gives {answer.get('message') or answer['state']}",
)
