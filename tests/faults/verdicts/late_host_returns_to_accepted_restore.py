#!/usr/bin/env python3
"""storage.md: a host that has the membership which an accepted restore gave up is refused, and says what to do. It then returns with its flows."""

import glob
import os
import shutil

from addressed import Site
from pool import limits, until
from rig import finish
from rigs.mishaps import join

with Site(1) as c:
    c.found(limits(call_timeout_ms=3_000))
    join(c, [1], transient=True)
    saved = c.save(0, 1, 10_000)
    c.stop(0)
    shutil.copytree(c.home(0) + "/data", c.home(0) + "/backup")
    c.start(0)
    given_up = [c.token()["id"] for _ in range(3)]
    assert c.settled()
    for host in 1, 0:
        c.stop(host)
    c.start_on("backup")
    c.restore("accept")
    assert c.settled()
    c.spawn(1)
    warns = until(
        lambda: "this host has a membership" in str(c.info(1).get("warnings")), 10
    )
    c.stop(1)
    for path in glob.glob(c.home(1) + "/data/segment-journal-*"):
        os.unlink(path)
    c.start(1)
    assert c.settled()
    tokens = {it["id"] for it in c.call(1, "GET", "/v1/tokens")[1]}
    got = warns, len(tokens), tokens.isdisjoint(given_up), c.check(1, *saved)
finish(
    got == (True, 1, True, "ok"),
    f"it warned, its tokens, none was given up, its flow: {got}",
)
