#!/usr/bin/env python3
# Expected to fail
"""`tagflow hosts remove --wait` succeeds while the removed hosts are still the only voters of every group.

Promise (membership.md): "`--wait` returns once the groups have moved". "To replace a machine, add the new one and
remove the old." P5: killing or restarting a host may cost time, never a right answer.

Steps: host 0 is stable, and host 1 is transient. A coflow completes on host 1, and its source is deleted. A stable
machine joins in order to replace host 0, and its daemon is killed as soon as it has its number. The operator runs
`tagflow hosts remove 0 --wait`. The new host is evicted (after 5 s here, and 5 minutes by default), and is started
again after 15 s. Host 0 is scrapped only once the command has succeeded. With --control the new host is back before
any eviction.

Expected: the command waits for the new host, and the coflow stays complete. Came: the command succeeds at the
eviction, with no group moved. Every record goes with host 0, and the cluster answers `unavailable` for good."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from pool import limits, until
from rig import finish

EVICT_MS = 300_000 if "--control" in sys.argv else 5_000


def replace():
    said = c.command(1, "hosts", "remove", 0, "--wait")
    votes = c.membership(1)["hosts"][0]["groups"]
    if said is not None:
        c.stop(0)
        c.wipe(0)
    return said is not None, votes


with Site(1) as c, ThreadPoolExecutor() as pool:
    c.found(limits(evict_after_ms=EVICT_MS, call_timeout_ms=5_000))
    token = c.token()
    c.machine(1, token, [0], transient=True)
    c.start(1)
    assert c.settled()
    url, data = c.save(1, 1, 10_000)

    c.machine(2, token, [0, 1])
    c.spawn(2)
    while not os.path.exists(c.home(2) + "/host.contacts"):
        time.sleep(0.0002)
    c.kill(2)
    assert until(lambda: c.standings(1).get(2) == "active", 3)

    removal = pool.submit(replace)
    time.sleep(15)
    c.start(2)
    succeeded, votes = removal.result()
    c.stop(1)
    c.start(1)
    until(lambda: c.outcome(1, url, 0) == "complete", 10)
    state, read = c.outcome(1, url, 0), c.check(1, url, data)
finish(
    not (succeeded and votes) and (state, read) == ("complete", "ok"),
    "`hosts remove 0 --wait` %s while host 0 voted in %d groups. Afterwards the coflow is: %s. A read gives: %s"
    % ("succeeded" if succeeded else "failed", votes, state, read),
)
