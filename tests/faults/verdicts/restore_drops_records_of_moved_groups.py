#!/usr/bin/env python3
"""docs/failures.md: if every keeper is restored, "the coflow goes back to" the time of the backups. P2: "Every host gives
the same verdict until the record expires."

Six hosts are backed up, of which 0-2 are stable and keep twelve complete coflows. The votes then go to hosts 3-5. All six
are restored, and the operator accepts that. One more transient host runs throughout.

Expected: the coflows, which are whole in the backups, are complete. Came: the hosts learn of the moves from the seventh,
and drop the restored records. Every coflow is `unavailable`, and `not_found` once the other hosts are accepted too.
`--control` leaves the seventh host off.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from pool import limits, until
from rig import finish
from rigs.operating import Site, sh


def moved():
    assert until(lambda: c.membership(0)["groups_to_move"] == 0, 40) and c.settles()


with Site(6) as c, ThreadPoolExecutor(12) as pool:
    c.boot(limits(call_timeout_ms=3000, evict_after_ms=40_000))
    c.join(100, 0, transient=True)
    c.must(0, "hosts", "transient", 3, 4, 5)
    moved()
    saved = [c.save(0, 1, 10_000) for _ in range(12)]
    time.sleep(2)
    for host in range(6):
        sh(f"cp -a {c.home(host)}/data {c.home(host)}/backup")
    c.must(0, "hosts", "stable", 3, 4, 5)
    c.must(0, "hosts", "transient", 0, 1, 2)
    moved()
    if "--control" in sys.argv:
        c.stop(100)
    for host in range(6):
        c.stop(host)
        sh(f"cd {c.home(host)} && rm -r data && mv backup data")
    for host in range(6):
        c.start(host)
    c.restore("accept")
    time.sleep(6)
    c.settles(10)
    if c.outcome(0, saved[0][0], 0) == "unavailable":
        print(
            "unavailable, with these records kept:",
            [c.info(it)["kept_coflows"] for it in range(6)],
        )
        for host in range(1, 6):
            c.restore("accept", host)
        c.settles(10)
    ends = dict(
        Counter(pool.map(lambda it: (c.outcome(0, it[0], 0), c.check(1, *it)), saved))
    )
finish(
    set(ends) == {("complete", "ok")},
    f"the restored coflows' statuses and reads give {ends}",
)
