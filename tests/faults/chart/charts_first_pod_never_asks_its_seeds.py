#!/usr/bin/env python3
"""docs/kubernetes.md: "A pod that stops does not leave". docs/membership.md: an evicted host "returns, with its number and its flows", and "If its peers have new addresses or keys too, it finds them through its seeds".

The nodes of the chart's six stable pods are replaced one by one. The first pod goes first, and gets its new node last, as when its volume's zone has none. It has its volume, the tokens' secret and the seeds' name.
It must return with its flow. The chart gives that pod no `[join]`, so it never does, while it is ready and has no warning. `--control` has the second pod wait instead. It needs root and HELM.
"""

import sys

from pool import until
from rig import finish
from rigs.chart import Chart

LAST = 1 if "--control" in sys.argv else 0
PODS = [f"stable-{n}" for n in range(6)]
WAITS, OTHER = PODS[LAST], PODS[2]

with Chart("[limits]\nevict_after_ms = 5000\ncall_timeout_ms = 10000") as c:
    c.install(*PODS[1:])
    url, data = c.send(OTHER, WAITS)
    c.stop(WAITS)
    del c.nodes[WAITS]
    assert until(lambda: c.standings(OTHER)[LAST] == "evicted", 30) and c.settled()
    for pod in list(c.daemons):
        c.stop(pod)
        assert c.schedule(pod, 10 + PODS.index(pod))
        listed = lambda: [it["address"] for it in c.membership(pod)["hosts"]]
        assert until(lambda: c.nodes[pod] + ":7400" in listed(), 30) and c.settled()
    assert c.schedule(WAITS, 10 + LAST)
    until(lambda: c.standings(OTHER)[LAST] == "active", 45)
    standing, read = c.standings(OTHER)[LAST], c.check(WAITS, url, data)
    health, warnings = (
        c.call(WAITS, "GET", "/healthz")[0],
        c.info(WAITS).get("warnings"),
    )
finish(
    (standing, read) == ("active", "ok"),
    f"pod {LAST} is {standing}, its flow reads {read}, /healthz gives {health}, and its warnings are {warnings}",
)
