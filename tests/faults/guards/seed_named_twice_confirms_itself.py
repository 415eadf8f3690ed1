#!/usr/bin/env python3
"""docs/security.md: "A machine that joins believes only what two seeds agree on, unless just one answers."

As guards/removed_seed_poses_as_cluster.py, but the seeds are given as in docs/membership.md: addresses, and a name for the same
hosts. The removed founder must not be its own second seed. With --control the name is left out.
"""

import shutil
import sys

from addressed import at
from pool import limits, until
from rig import finish
from rigs.field import Field

MACHINES = range(2, 14)
SEEDS = [at(0), at(1)] + ([] if "--control" in sys.argv else ["seeds.example"])

with Field(1) as c:
    c.names(f"127.0.1.{n} seeds.example" for n in (1, 2))
    c.found(limits(call_timeout_ms=8000))
    token = c.token()
    c.stop(0)
    shutil.copytree(c.home(0), c.dir + "/copy", ignore=shutil.ignore_patterns("*.sock"))
    c.start(0)
    c.machine(1, token, [0]), c.start(1)
    assert c.command(1, "hosts", "remove", 0, "--wait")
    c.kill(0)
    shutil.rmtree(c.home(0)), shutil.move(c.dir + "/copy", c.home(0))
    c.restore("accept"), c.start(0)
    for n in MACHINES:
        c.joiner(
            n,
            f"seeds = {SEEDS}\ntoken = '{token['token']}'\naddress = '{at(n)}'\ntransient = true",
        )
        c.spawn(n)
    has_ended = lambda n: c.daemons[n].poll() is not None or c.info(n).get("epoch")
    assert until(lambda: all(map(has_ended, MACHINES)), 90)
    fooled = [n for n in MACHINES if c.standings(n).get(0) == "active"]
finish(
    not fooled,
    f"machines {fooled} joined the removed host, though the real seed answered",
)
