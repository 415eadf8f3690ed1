#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""Under a steward with 0.5.0, a failed coflow's copy that lacks a flow denies it, though its receiver has it.

Promise: api.md, "Saved flows can be read until the release, even those of a failed coflow." upgrades.md: two releases
may run together.

Steps: all hosts run 0.5.0. A cancelled coflow's receiver is drained, and keeps running. The host that took its flow
is installed afresh, with this release.
Expected: a read there gives `wrong_host`, and names the receiver. Came: `cancelled`, as for a flow that was never saved.
"""

import os
import shutil

import rig
from pool import Pool, until
from rigs.copies import holders, read, submit

NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
with Pool(6) as c:
    c.boot()
    url, data, _ = submit(c, [(1, 1)], at=1, open=True)
    assert read(c, 1, url, 0, data) == "ok"
    c.call(1, "POST", url + "/cancel")
    assert c.command(1, "drain", "--move", "--wait")
    [heir] = set(holders(c, url, 1)) - {1}
    c.kill(heir)
    shutil.rmtree(c.home(heir) + "/data")
    rig.BINARY = NEW
    c.start(heir)
    why = []
    assert until(lambda: read(c, heir, url, 0, data, why=why) != "unavailable", 60)
rig.finish(
    (why[-1]["code"], why[-1].get("host")) == ("wrong_host", 1),
    f"a read on host {heir} gives {why[-1]}",
)
