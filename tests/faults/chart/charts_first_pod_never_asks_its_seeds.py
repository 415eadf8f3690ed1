#!/usr/bin/env python3
# Expected to fail
"""docs/kubernetes.md: "A pod that stops does not leave". docs/membership.md: an evicted host "returns, with its number and its flows", and "If its peers have new addresses or keys too, it finds them through its seeds".

The nodes of the chart's six stable pods are replaced one by one. The first pod goes first, and gets its new node last, as when its volume's zone has none. It has its volume, the tokens' secret and the seeds' name.
It must return with its flow. The chart gives that pod no `[join]`, so it never does, while it is ready and has no warning. `--control` has the second pod wait instead. It needs root and HELM.
"""

import sys

from pool import until
from rig import finish
from rigs.chart_nodes import Chart

LAST = 1 if "--control" in sys.argv else 0

with Chart(6) as c:
    c.install("[limits]\nevict_after_ms = 5000\ncall_timeout_ms = 10000")
    assert c.schedule(0, 0), c.last_words(0)
    c.make_secret()
    for pod in range(1, 6):
        assert c.schedule(pod, pod), c.last_words(pod)
    assert c.settled()
    url, data = c.save(2, LAST, 1000)
    c.stop(LAST)
    del c.nodes[LAST]
    assert until(lambda: c.standings(2)[LAST] == "evicted", 30) and c.settled()
    for pod in list(c.daemons):
        c.stop(pod)
        assert c.schedule(pod, 10 + pod)
        listed = lambda: [it["address"] for it in c.membership(pod)["hosts"]]
        assert until(lambda: c.nodes[pod] + ":7400" in listed(), 30) and c.settled()
    assert c.schedule(LAST, 10 + LAST)
    until(lambda: c.standings(2)[LAST] == "active", 45)
    standing, read = c.standings(2)[LAST], c.check(LAST, url, data)
    health, warnings = c.call(LAST, "GET", "/healthz")[0], c.info(LAST).get("warnings")
finish(
    (standing, read) == ("active", "ok"),
    f"pod {LAST} is {standing}, its flow reads {read}, /healthz gives {health}, and its warnings are {warnings}",
)
