#!/usr/bin/env python3
# Takes minutes
"""operating.md: a host needs next to no CPU while it is idle. That must hold beside dead hosts, or each host's cost at rest grows with the fleet.

Some of 60 hosts die, and the others restart in turn, as in an upgrade. No coflow exists. Three host timeouts later, the
hosts must send next to nothing for the next eight, beyond the one question a second that they asked before.
The timeout is 15 s, the shortest with the default's tick.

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

    def rate_over(seconds):
        before = sent()
        time.sleep(seconds)
        return (sent() - before) / seconds / len(c.daemons)

    time.sleep(3 * TIMEOUT_S)
    rest = rate_over(2 * TIMEOUT_S)
    for host in DEAD:
        c.kill(host)
    for host in list(c.daemons):
        c.kill(host)
        c.start(host)
        while c.call(host, "GET", "/v1/host")[1]["handovers_left"]:
            time.sleep(0.05)
    time.sleep(3 * TIMEOUT_S)
    rate = (rate_over(8 * TIMEOUT_S) - rest) / len(DEAD)
finish(
    rate < 10 and rest < 200,
    "beside %d dead hosts and with no coflow, each host sends %.0f bytes a second for each dead one, beyond %.0f with none"
    % (len(DEAD), rate, rest),
)
