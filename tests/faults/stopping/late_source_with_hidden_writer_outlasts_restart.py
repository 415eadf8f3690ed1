#!/usr/bin/env python3
"""docs/sources.md: a late source that could hide a writer, and was not there for its call, is taken at a `ready` and no sooner.

The root is on ramfs, which grants no leases. Two late sources are renamed into place while their sender is down. It returns
with the steward paused, so it cannot yet learn how old their calls are. The first is announced then, and that one `ready`
must answer 204. The second is unfinished, and is announced only once it is whole. Both must complete. It needs root.
"""

import os
import time

from rig import Cluster, finish
from rigs.absence import AWAY_S, CALLERS, FRONT, SENDER, Call, away, one_flow
from rigs.field import own_mounts, run

DATA = os.urandom(100_000)


def announce(call):
    return c.call(SENDER, "POST", call.url + "/ready")[0]


own_mounts()
with Cluster(4) as c:
    run("mount", "-t", "ramfs", "none", c.root)
    c.boot()
    whole, half = (Call(c, one_flow(f"{c.root}/{it}", late=True)) for it in "ab")
    assert whole.future.result()[0] == half.future.result()[0] == 200
    time.sleep(AWAY_S)
    c.stop(SENDER)
    c.file("a", DATA)
    c.file("b", DATA[:1000])
    with away(c, "paused", FRONT):
        c.start(SENDER)
        first = CALLERS.submit(announce, whole)
        time.sleep(0.5)
    answers = [first.result(), c.outcome(FRONT, half.url, AWAY_S)]
    c.file("b", DATA)
    answers += [announce(half), whole.end(DATA), half.end(DATA)]
    run("umount", "--lazy", c.root)
finish(answers == [204, "running", 204, "ok", "ok"], f"the answers are {answers}")
