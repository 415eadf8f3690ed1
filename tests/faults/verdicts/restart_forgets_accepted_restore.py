#!/usr/bin/env python3
"""B6, and storage.md: "The membership records an accepted restore. A host that still has a later membership from before it
is refused".

Three stable hosts are backed up. The membership then gains some epochs (tokens), and a transient host is switched off. The
stable hosts are restored. Host 0 gets `restore accept`, starts, and is restarted once before the other two start. The cluster
goes on: a token is revoked, a new host joins, and coflows complete on it. Then the transient host is switched on.

Expected: the restore is recorded, so that host is refused and warns. Came: the restore was never recorded.
`--control` does not restart host 0.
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
    for _ in range(12):
        c.call(0, "POST", "/v1/tokens")
    moved()
    c.stop(100)

    for host in range(3):
        c.stop(host)
        sh(f"cd {c.home(host)} && rm -r data && mv backup data")
    c.restore("accept")
    if "--control" not in sys.argv:
        c.start(0)
        time.sleep(1)
        c.stop(0)
    for host in range(3):
        c.start(host)
    moved()
    c.must(0, "token", "revoke", token)
    new = c.join(101, 0, transient="--stable" not in sys.argv)
    moved()
    saved = [c.save(0, new, 10_000, issued=True) for _ in range(12)]

    c.start(100)
    time.sleep(8)
    info = c.call(100, "GET", "/v1/host")[1]
    warns = "has a membership" in str(info.get("warnings"))
    print(
        "late host: epoch",
        info["epoch"],
        "against",
        c.call(0, "GET", "/v1/host")[1]["epoch"],
        info.get("warnings"),
        "status there:",
        c.outcome(100, saved[0][0], 0),
    )
    is_revoked = [
        it["revoked"] for it in c.call(0, "GET", "/v1/tokens")[1] if it["id"] == token
    ] != [False]
    is_known = new in [it["host"] for it in c.membership(0)["hosts"]]
    ends = dict(Counter(pool.map(look, saved)))
    c.stop(101)
    c.start(101)
    there = dict(Counter(pool.map(lambda it: c.check(101, *it), saved)))
finish(
    warns
    and is_revoked
    and is_known
    and set(ends) == {("complete", "ok")}
    and set(there) == {"ok"},
    f"late host refused: {warns}; token revoked: {is_revoked}; host {new} known: {is_known}; its coflows give {ends}, and {there} on it after a restart",
)
