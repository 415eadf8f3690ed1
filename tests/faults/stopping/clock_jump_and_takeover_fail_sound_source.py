#!/usr/bin/env python3
"""docs/guarantees.md: killing a host costs only time, and docs/failures.md: wrong clocks never affect a verdict.

A call names a sound file while its sender is down. Every other host's clock then jumps, and the steward is killed. The next one must
still know the call's age, so that the file is sent.
"""

import os
import time
from pathlib import Path

from pool import until
from rig import BINARY, Cluster, Daemon, finish
from rigs.absence import AWAY_S, FRONT, RECEIVER, SENDER, one_flow

DATA = os.urandom(100_000)


def start_with_switches(c, host):
    line = [BINARY, "daemon", "--fault-switches", "--log-level", "error", "--config"]
    c.daemons[host] = Daemon([*line, c.home(host) + "/tagflow.toml"])
    assert until(lambda: c.call(host, "GET", "/healthz")[0] == 200, 60)


with Cluster(6) as c:
    c.start = lambda host: start_with_switches(c, host)
    c.boot()
    c.kill(SENDER)
    url, status, body = c.submit(
        FRONT, one_flow(c.file("part", DATA)), "?allow_unbound=true"
    )
    assert status == 202, body
    for host in c.daemons:
        os.makedirs(switches := Path(c.home(host), "data", "faults"), exist_ok=True)
        (switches / "clock-offset").write_text(str(100_000 * host))
    time.sleep(AWAY_S)
    c.kill(FRONT)
    c.start(SENDER)
    end = c.outcome(RECEIVER, url, 60)
    end = c.check(RECEIVER, url, DATA) if end == "complete" else end
finish(end == "ok", f"the coflow ends {end}")
