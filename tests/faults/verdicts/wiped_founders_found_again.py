#!/usr/bin/env python3
"""P2, P5: a quorum of the founders is wiped just after the cluster's first coflow. The membership has never changed.

Their `founder` files are spent, so they must neither deny that coflow nor take its ID again. Any other founder is paused.
"""

from pathlib import Path

from addressed import Site
from pool import limits
from rig import finish, new_id
from rigs.mishaps import said


def answers(founders, wiped):
    with Site(founders) as c:
        c.found(limits(call_timeout_ms=2000))
        url, _ = c.save(0, 0, 100)
        for host in range(wiped, founders):
            c.pause(host)
        for host in range(wiped):
            c.kill(host)
            c.wipe(host)
        files = [Path(c.home(it), "founder").read_text() for it in range(founders)]
        for host in range(wiped):
            c.start(host)
        issued = c.call(0, "POST", "/v1/ids")[1].get("id", new_id())
        calls = [url, "/v1/coflows/" + issued]
        return *{*files}, *(said(c.call(0, "PUT", it, {"open": True})) for it in calls)


got = [answers(*case) for case in ((1, 1), (3, 2), (3, 3))]
finish(
    got == [("", "unavailable", "unavailable")] * 3,
    f"the files, the old ID and a new one: {got}",
)
