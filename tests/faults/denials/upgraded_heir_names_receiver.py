#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""api.md: "Saved flows can be read until the release, even those of a failed coflow."

Under 0.5.0, a cancelled coflow's receiver is drained, and keeps running. The host that took its flow is installed afresh
in the upgrade. A read there must give `wrong_host` and name the receiver, and not `cancelled`, as for a flow that was never saved.
"""

import shutil

import rig
from pool import Pool, until
from rigs.copies import holders, read, submit
from rigs.upgrading import upgrade

with Pool(6) as c:
    c.boot()
    url, data, _ = submit(c, [(1, 1)], at=1, open=True)
    assert read(c, 1, url, 0, data) == "ok"
    c.call(1, "POST", url + "/cancel")
    assert c.command(1, "drain", "--move", "--wait")
    [heir] = set(holders(c, url, 1)) - {1}
    c.kill(heir)
    shutil.rmtree(c.home(heir) + "/data")
    upgrade(c, also=[heir])
    why = []
    assert until(lambda: read(c, heir, url, 0, data, why=why) != "unavailable", 60)
rig.finish(
    (why[-1]["code"], why[-1].get("host")) == ("wrong_host", 1),
    f"a read on host {heir} gives {why[-1]}",
)
