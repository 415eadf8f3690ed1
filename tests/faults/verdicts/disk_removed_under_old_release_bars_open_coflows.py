#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""upgrades.md: across an upgrade, "saved flows, verdicts and unfinished coflows stay".

The only stable host has two disks. Under 0.5.0, one is properly removed, as storage.md says.
A coflow is opened afterwards. All hosts are upgraded. Nothing has failed, and nothing is lost.

Expected: the coflow can be sealed. Came: `conflict`, "most of this coflow's keepers were restored or lost".
"""

import rig
from addressed import Site
from pool import until
from rigs.mishaps import join, said
from rigs.open_coflows import open_with_flow
from rigs.upgrading import upgrade

with Site(1) as c:
    c.found(only=[])
    c.start_on("a", "b")
    join(c, [1, 2], transient=True)
    assert c.command(0, "disk", "remove", c.home(0) + "/b") is not None
    c.stop(0), c.start_on("a")
    url, data, _ = open_with_flow(c, 0, 1, 2)
    upgrade(c)
    assert until(lambda: c.outcome(0, url, 0) != "unavailable", 60)
    answer = c.call(0, "POST", url + "/seal?wait_ms=10000")
rig.finish(said(answer) == "complete", f"the seal gives {answer}")
