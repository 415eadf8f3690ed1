#!/usr/bin/env python3
"""docs/sources.md: a slow proof costs time, fails no sound source, and holds up none that needs no proof.

Another program has 150 MB to write to a disk that takes 5 MB/s, and the host timeout is 10 s. A late source with a hole is renamed
into place, and 40 calls name synced files while their sender is paused. A `final` file follows. All must complete.
Then the disk hangs, and a source that waits for its proof must fail. It needs root, FUSE and a loop device.
With --timed the `final` file has 3 s.
"""

import os
import sys
import time
import types
from collections import Counter

from device import Device, run
from pool import limits
from rig import MIB, Cluster, finish, new_id
from rigs.absence import AWAY_S, SENDER, Call, away, one_flow, sync

DATA = os.urandom(100_000)


def missed_calls(paths):
    with away(c, "paused"):
        calls = [Call(c, one_flow(it)) for it in paths]
        time.sleep(AWAY_S)
    return calls


with Cluster(4) as c:
    disk = Device(c.dir + "/slow", c.root + "/disk", 400 * MIB)
    run("mount", "-o", "remount,noatime", disk.point)
    final, draft, *paths = [c.file("disk/" + new_id(), DATA) for _ in range(42)]
    os.truncate(draft, MIB)
    for path in final, draft, *paths:
        sync(path)
    c.boot(limits(host_timeout_ms=10_000))
    sparse = Call(c, one_flow(disk.point + "/late", late=True))
    time.sleep(1.5)
    c.file("disk/neighbour", bytes(150 * MIB))
    gate = disk.answers
    try:
        disk.answers = types.SimpleNamespace(wait=lambda: time.sleep(0.025))
        os.rename(draft, disk.point + "/late")
        calls = missed_calls(paths)
        time.sleep(6)
        began = time.time()
        got = {"final": Call(c, one_flow(final, final=True)).end(DATA)}
        if (took := time.time() - began) > 3 and "--timed" in sys.argv:
            got["final"] += f" after {took:.1f} s"
        time.sleep(9)
        disk.answers = gate
        got["missed"] = Counter(it.end(DATA) for it in calls)
        got["sparse"] = sparse.end(DATA.ljust(MIB, b"\0"))

        last = c.file("disk/last", DATA)
        gate.clear()
        got["hung"] = missed_calls([last])[0].end(DATA)
    finally:
        disk.answers = gate
        gate.set()
    c.kill(SENDER)
    run("umount", "--lazy", disk.point)
    run("umount", "--lazy", disk.node)
wanted = {"final": "ok", "missed": {"ok": 40}, "sparse": "ok", "hung": "source_missing"}
finish(got == wanted, str(got))
