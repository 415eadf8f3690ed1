#!/usr/bin/env python3
"""docs/copies.md: with two copies a flow "outlives any one host or rack, and the sources may go at the verdict". docs/configuration.md: `rack_file` is "a file that has" the rack's name.

Six stable hosts are in three racks. A machine in rack r0 joins with a `rack_file`, and is listed there. It restarts while that file is empty, as it is when the command
that fills it at each boot has failed. The daemon must refuse the file, or keep its rack. It starts with no warning, as a rack of its own. Second copies then go to r0 too,
no status has `at_risk`, and those flows go with that rack. `--control` leaves the file alone.
"""

import subprocess
import sys

from addressed import at
from holders import Stage
from pool import limits, until
from rig import BINARY, finish
from rigs.field import Field, write

RACK = {0, 3, 6}

with Field(6) as c:
    c.found(limits(host_timeout_ms=6000), label=lambda h: f" rack=r{h % 3}")
    c.joiner(
        6,
        f"seeds = ['{at(0)}']\ntoken = '{c.token()['token']}'\naddress = '{at(6)}'\ntransient = true\nrack_file = 'rack'",
    )
    write(c.home(6) + "/rack", "r0\n")
    assert c.serves(6)
    rack = lambda: [
        it.get("rack") for it in c.membership(1)["hosts"] if it["host"] == 6
    ]
    assert until(lambda: rack() == ["r0"], 10)
    c.stop(6)
    if "--control" not in sys.argv:
        write(c.home(6) + "/rack", "")
    if not c.serves(6):
        finish("rack" in c.last_words(6), "it exits: " + c.last_words(6))
    until(lambda: rack() != ["r0"], 3)
    if any("rack" in it for it in c.info(6).get("warnings", [])):
        finish(True, "it warns of its rack")
    check = subprocess.run(
        [BINARY, "check", "--config", c.home(6) + "/tagflow.toml"],
        capture_output=True,
        text=True,
        check=False,
    )
    said = [it for it in check.stdout.splitlines() if "rack" in it.replace("track", "")]
    stages = [Stage(c, [1], [6], 2, sizes=(900,)) for _ in range(30)]
    together = [
        it for it in stages if set(it.holders()[0]) <= RACK and not it.at_risk()
    ]
    for host in RACK:
        c.kill(host)
    read = (together or stages)[0].read_all(1)
    finish(
        not together and read == "ok",
        f"its rack is {rack()}, and `check` says {said}. {len(together)} of 30 coflows have both copies in r0 and no `at_risk`. Without r0, a read gives {read}",
    )
