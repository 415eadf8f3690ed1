#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md: whatever a disk has that the others do not know of is kept as a spare.

A host with two disks saves small flows between larger ones, and is backed up. The larger are released, so the small ones are compacted.
The disk that they went to dies, and its backup is restored to a new one. The flows that this has must be read, also after a restart.
With --running it is restored while the daemon runs, and with --control nothing is released.
With --empty the host is first started on an empty replacement, and with --added the start that has the backup has a new third disk."""

import os
import shutil
import sys
import time
from pathlib import Path

from rig import Cluster, finish


def segments():
    return set(home.glob("[ab]/segment-[0-9]*"))


def compacted():
    """A disk that has lost a segment and gained one, once no other is about to go."""
    now = segments()
    time.sleep(2)
    both = {it.parent for it in old - now} & {it.parent for it in now - old}
    return now == segments() and min(both, default=None)


def edit(_, text):
    text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 3000")
    return text.replace('dir = "data"', 'dir = ["a", "b"]')


with Cluster(1) as c:
    c.boot(edit)
    home, backup, kept, fillers = Path(c.home(0)), Path(c.dir, "backup"), [], []
    for _ in range(160):
        kept.append(c.save(0, 0, 2_000))
        fillers.append(c.save(0, 0, 8_000)[0])
    c.stop(0), c.start(0)
    old, disk = segments(), home / "a"
    for name in "ab":
        shutil.copytree(home / name, backup / name)
    if "--control" not in sys.argv:
        for url in fillers:
            assert c.call(0, "DELETE", url)[0] < 300
        end = time.time() + 90
        while not (disk := compacted()):
            assert time.time() < end, "nothing was compacted"
    held = b"".join(
        it.read_bytes() for it in (backup / disk.name).glob("segment-[0-9]*")
    )
    kept = [flow for flow in kept if flow[1] in held]
    assert kept
    if {"--empty", "--added"} & set(sys.argv):
        kept = kept[:5]  # Each read that fails may first wait for the call's timeout.
    if "--running" not in sys.argv:
        c.kill(0)
    if "--empty" in sys.argv:
        shutil.rmtree(disk)
        c.start(0), time.sleep(1), c.stop(0)
    os.rename(disk, home / "dead")
    os.rename(backup / disk.name, disk)
    shutil.rmtree(home / "dead")
    if "--running" in sys.argv:
        for _ in range(10):
            c.save(0, 0, 1_000)
        time.sleep(4)
    else:
        c.start_on(*("abn" if "--added" in sys.argv else "ab"))
        assert c.check(0, *kept[0]) == "unavailable", "a lone host awaits the operator"
        c.restore()
    got = [c.check(0, *flow) for flow in kept]
    c.stop(0), c.start(0)
    got += [c.check(0, *flow) for flow in kept]
finish(set(got) == {"ok"}, f"{len(got)} reads give {set(got)}")
