#!/usr/bin/env python3
"""A true `tagflow hosts destroyed`, run where the error asks for it, makes a second cluster and a second verdict.

Promise: P2 and P5. failures.md: "A host that is declared destroyed counts as having lost its state until its groups
have moved", and "After a cluster has grown, give a host an empty disk". One of three keepers may lose its state.

Steps: three founders open a coflow. Host 2 stops, and is evicted. Five stable hosts join with a token, and the coflow
completes. Host 0 is destroyed and declared so, and all its groups move. Later host 1 gets an empty disk, and host 2
starts again. Calls on host 1 say "Start host 0, or run `tagflow hosts destroyed HOST`", so the operator repeats the
declaration there. --control leaves that out. Hosts 3 to 7 run throughout, and host 0 never runs again.

Expected: hosts 1 and 2 wait or catch up. Came: they run the first generation again, as a cluster of their own."""

import sys

from addressed import Site
from pool import limits, until
from rig import finish

with Site(3) as c:
    c.found(limits(evict_after_ms=5_000, call_timeout_ms=5_000))
    assert c.settled()
    flows = [{"from": 1, "to": 1, "path": c.file("a", b"saved")}]
    old = c.submit(0, {"open": True})[0]
    assert c.call(0, "PUT", old + "/batches/0", {"flows": flows})[0] == 200
    token = c.token()
    assert c.settled()
    c.stop(2)
    assert until(lambda: c.standings(0)[2] == "evicted", 30)
    for host in range(3, 8):
        c.machine(host, token, [0, 1])
        c.start(host)
    assert c.settled()
    assert c.call(3, "POST", old + "/seal?wait_ms=10000")[1]["state"] == "complete"
    new = c.save(3, 4, 1_000)[0]

    c.kill(0)
    assert c.command(3, "hosts", "destroyed", 0, "--wait") and c.settled()

    c.stop(1)
    c.wipe(1)
    c.start(2)
    c.start(1)
    advice = c.call(1, "GET", old)[1].get("message", "")
    print("host 1 says:", advice)
    if "--control" not in sys.argv and "hosts destroyed" in advice:
        c.command(1, "hosts", "destroyed", 0, seconds=20)
    c.settled([1, 2], 10)
    c.call(1, "POST", old + "/cancel")
    answers = [[c.outcome(host, url, 0) for url in (old, new)] for host in (1, 3)]
finish(
    set(answers[0]) <= {"complete", "unavailable"} and answers[1] == ["complete"] * 2,
    "two coflows were complete. Host 1 now says %s, and host 3 says %s"
    % tuple(answers),
)
