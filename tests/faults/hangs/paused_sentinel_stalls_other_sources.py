#!/usr/bin/env python3
"""docs/sources.md: a `final` source needs no proof against power cuts, so it waits for no sentinel.

The sender's sentinel is paused, and 40 unbound sources are opened late. A synced `final` file must then complete before it wakes.
With --timed it has 3 s.
"""

import os
import signal
import sys
import time
from collections import Counter

from pool import limits
from rig import Cluster, finish, new_id
from rigs.absence import AWAY_S, Call, away, one_flow, signal_sentinel, sync

DATA = os.urandom(100_000)
with Cluster(4) as c:
    c.boot(limits(host_timeout_ms=10_000))
    signal_sentinel(c, signal.SIGSTOP)
    with away(c, "paused"):
        calls = [Call(c, one_flow(c.file(new_id(), DATA))) for _ in range(40)]
        time.sleep(AWAY_S)
    time.sleep(6)
    final, began = sync(c.file("final", DATA)), time.time()
    end = Call(c, one_flow(final, final=True)).end(DATA)
    if (took := time.time() - began) > 3 and "--timed" in sys.argv:
        end += f" after {took:.1f} s"
    signal_sentinel(c, signal.SIGCONT)
    ends = Counter(it.end(DATA) for it in calls)
finish(
    end == "ok" and set(ends) <= {"ok", "source_missing"},
    f"the final source ends {end}, and the others {dict(ends)}",
)
