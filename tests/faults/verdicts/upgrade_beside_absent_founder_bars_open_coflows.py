#!/usr/bin/env python3
# Upgrades from 2b4d0621
"""P2: a coflow is reported complete or failed. P5: a restart costs time.

Six founders are listed, and one has never run, which membership.md allows. Five run 0.5.0, with open coflows under issued IDs. They are
all stopped, and start on the new release. No disk is touched. The sixth founder then starts, and the owner seals.

Expected: `complete`. Came: `conflict`, "most of this coflow's keepers were restored or lost", for good.
With --control the hosts restart on 0.5.0. With --present all six have run.
"""

import collections
import os
import sys
import time

import rig
from addressed import Site
from pool import limits
from rig import finish
from rigs.mishaps import CONTROL, said
from rigs.open_coflows import open_with_flow

NEW, rig.BINARY = rig.BINARY, os.environ["TAGFLOW_OLD"]
RUNNING = range(6 if "--present" in sys.argv else 5)

with Site(6) as c:
    c.found(limits(call_timeout_ms=5_000), only=RUNNING)
    urls = [open_with_flow(c, n % 5, 0, 1, 1000)[0] for n in range(20)]
    if not CONTROL:
        rig.BINARY = NEW
    for host in RUNNING:
        c.stop(host)
    for host in RUNNING:
        c.start(host)
    time.sleep(3)
    if 5 not in RUNNING:
        c.start(5)
    assert c.settled()
    got = collections.Counter(
        said(c.call(0, "POST", url + "/seal?wait_ms=5000")) for url in urls
    )
finish(set(got) == {"complete"}, f"the seals give {dict(got)}")
