#!/usr/bin/env python3
"""A host is drained for removal, and gets an empty disk instead. Its drain has then ended, so it must vote again."""

from addressed import Site
from pool import until
from rig import finish

with Site(4) as c:
    c.found()
    assert c.command(3, "drain", "--wait")
    c.stop(3)
    c.start(3)
    assert not until(lambda: c.info(3)["groups"], 2), "a restart keeps the drain"
    c.stop(3)
    c.wipe(3)
    c.start(3)
    until(lambda: c.info(3)["groups"] == 1025, 30)
    groups = c.info(3)["groups"]
finish(groups == 1025, f"it votes in {groups} groups")
