#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""upgrades.md: across a rollback and an upgrade, "saved flows, verdicts and unfinished coflows stay".

The only stable host has two disks. It is rolled back to 0.5.0, where one disk is properly removed, as storage.md says.
A coflow is opened afterwards. The host is upgraded again. Nothing has failed, and nothing is lost.

Expected: the coflow can be sealed. Came: `conflict`, "most of this coflow's keepers were restored or lost".
With --control the host is restarted on this build instead.
"""

import os

import rig
from addressed import Site
from pool import until
from rigs.mishaps import CONTROL, join, said
from rigs.open_coflows import open_with_flow

NEW, OLD = rig.BINARY, os.environ["TAGFLOW_OLD"]
with Site(1) as c:
    c.found(only=[])
    c.start_on("a", "b")
    join(c, [1, 2], transient=True)
    c.stop(0)
    rig.BINARY = NEW if CONTROL else OLD
    c.start(0)
    assert c.command(0, "disk", "remove", c.home(0) + "/b") is not None
    c.stop(0), c.start_on("a")
    url, data, _ = open_with_flow(c, 0, 1, 2)
    c.stop(0)
    rig.BINARY = NEW
    c.start(0)
    assert until(lambda: c.outcome(0, url, 0) != "unavailable", 60)
    answer = c.call(0, "POST", url + "/seal?wait_ms=10000")
rig.finish(said(answer) == "complete", f"the seal gives {answer}")
