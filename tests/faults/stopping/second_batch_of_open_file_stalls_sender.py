#!/usr/bin/env python3
"""By docs/sources.md, a finished file that stays open is sent, and a large manifest holds up no other coflow. No fault, and no byte changes.

Each of two batches has one extent from each of 4,000 files that stay open. With --one they are extents of one file, listed from last to first, and with
--preallocated each is written just before its batch. The second batch has both checked, which must not cost the sender five times the CPU of the first."""

import os
import resource
import sys
import time

from rig import Cluster, finish

SIZE, COUNT, ONE = 1024, 4000, "--one" in sys.argv
DATA, FILLS = os.urandom(SIZE), "--preallocated" in sys.argv
resource.setrlimit(
    resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2
)


def user_ticks():
    with open("/proc/%d/stat" % c.daemons[0].pid) as stat:
        return int(stat.read().split()[13])


def flow(batch, n):
    file = files[0 if ONE else n]
    offset = SIZE * ((batch + 1) * COUNT - 1 - n if ONE else batch)
    if FILLS:
        os.pwrite(file.fileno(), DATA, offset)
    return {
        "from": 0,
        "to": 1,
        "extents": [{"path": file.name, "offset": offset, "length": SIZE}],
    }


with Cluster(3) as c:
    c.boot()
    time.sleep(1.5)
    whole = (bytes(SIZE) if FILLS else DATA) * (2 * COUNT if ONE else 2)
    files = [
        open(c.file("f/%d" % n, whole), "r+b", 0) for n in range(1 if ONE else COUNT)
    ]
    url, ticks = c.submit(2, {"open": True})[0], [user_ticks()]
    for batch in range(2):
        flows = [flow(batch, n) for n in range(COUNT)]
        c.call(2, "PUT", url + "/batches/%d" % batch, {"flows": flows})
        ticks.append(user_ticks())
    c.call(2, "POST", url + "/seal")
    end, read = c.outcome(2, url, 90), c.check(1, url, DATA)
    first, second = ticks[1] - ticks[0], user_ticks() - ticks[1]
finish(
    (end, read) == ("complete", "ok") and second < 5 * first + 50,
    "the coflow is %s, a read gives %s, and its batches took %d and %d ticks"
    % (end, read, first, second),
)
