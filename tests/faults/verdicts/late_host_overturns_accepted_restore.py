#!/usr/bin/env python3
"""P5: "Killing, pausing, cutting off or restarting a host may cost time, never a right answer." P2: "Every host gives the
same verdict." `tagflow restore accept`: "what only other directories hold is given up".

Three stable hosts are backed up. One is then drained, and the drain is cancelled. A transient host is switched off. The
stable hosts are restored, and as no peer that was not restored runs, the operator accepts that, as docs/operating.md says.
The cluster goes on: a token is revoked, a new host joins, and coflows complete on it. Then the transient host is switched on.

Expected: it follows the cluster, or is refused. Came: every host takes its chain of before the restore, which is longer.
The token is good again, the new host is unknown, and its complete coflows cannot be read. `--control` leaves it off.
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


def look(saved):
    body = c.call(0, "GET", saved[0] + "/flows/0/0?anywhere=true", timeout=12)[1]
    return c.outcome(0, saved[0], 0), "ok" if body == saved[1] else body["code"]


with Site(3) as c, ThreadPoolExecutor(12) as pool:
    c.boot(limits(call_timeout_ms=3000, host_timeout_ms=5000))
    token = c.call(0, "POST", "/v1/tokens")[1]["id"]
    c.join(100, 0, transient=True)
    moved()
    time.sleep(1.5)
    for host in range(3):
        sh(f"cp -a {c.home(host)}/data {c.home(host)}/backup")
    c.must(1, "drain", "--wait")
    c.must(1, "drain", "--cancel")
    moved()
    c.stop(100)

    for host in range(3):
        c.stop(host)
        sh(f"cd {c.home(host)} && rm -r data && mv backup data")
    for host in range(3):
        c.start(host)
    c.restore("accept")
    moved()
    c.must(0, "token", "revoke", token)
    new = c.join(101, 0, transient="--stable" not in sys.argv)
    moved()
    saved = [c.save(0, new, 10_000, issued=True) for _ in range(12)]

    if "--control" not in sys.argv:
        c.start(100)
    time.sleep(8)
    is_revoked = [
        it["revoked"] for it in c.call(0, "GET", "/v1/tokens")[1] if it["id"] == token
    ] != [False]
    is_known = new in [it["host"] for it in c.membership(0)["hosts"]]
    ends = dict(Counter(pool.map(look, saved)))
    c.stop(101)
    c.start(101)
    there = dict(Counter(pool.map(lambda it: c.check(101, *it), saved)))
finish(
    is_revoked
    and is_known
    and set(ends) == {("complete", "ok")}
    and set(there) == {"ok"},
    f"token revoked: {is_revoked}; host {new} known: {is_known}; its coflows give {ends}, and {there} on it after a restart",
)
