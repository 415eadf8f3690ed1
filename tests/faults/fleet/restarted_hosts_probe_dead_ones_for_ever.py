#!/usr/bin/env python3
# Takes minutes
"""operating.md: a host needs no CPU while it is idle. That must hold beside dead hosts, or each host's cost at rest grows with the fleet.

Some of 60 hosts die, and the others restart in turn, as in an upgrade. No coflow exists. Three host timeouts later, the
hosts must send next to nothing for the next eight. The timeout is 15 s, the shortest with the default's tick.

Trigger: three hosts are dead. With --control two are."""

import sys
import time

from rig import Cluster, finish

DEAD = [10, 30, 50][: 2 if "--control" in sys.argv else 3]
TIMEOUT_S = 15
with Cluster(60) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = %d" % (1000 * TIMEOUT_S)
        ),
        lambda host: " rack=r%d" % (host // 6),
    )

    def sent():
        return sum(
            c.call(host, "GET", "/v1/host")[1]["counters"]["control_bytes_sent"]
            for host in c.daemons
        )

    time.sleep(3)
    for host in DEAD:
        c.kill(host)
    for host in list(c.daemons):
        c.kill(host)
        c.start(host)
        while c.call(host, "GET", "/v1/host")[1]["handovers_left"]:
            time.sleep(0.05)
    time.sleep(3 * TIMEOUT_S)
    before = sent()
    time.sleep(8 * TIMEOUT_S)
    rate = (sent() - before) / (8 * TIMEOUT_S) / len(c.daemons) / len(DEAD)
finish(
    rate < 10,
    "beside %d dead hosts and with no coflow, each host sends %.0f bytes a second for each dead one"
    % (len(DEAD), rate),
)
