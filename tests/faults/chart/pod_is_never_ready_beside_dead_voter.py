#!/usr/bin/env python3
"""docs/kubernetes.md: a pod is ready once it has caught up, which it can beside a dead voter.

One of six stable pods is dead. Another stable pod and a transient one restart. Every pod that runs must become ready.
"""

from pool import until
from rig import finish
from rigs.chart import FIRST, Chart

with Chart() as c:
    c.install(*(f"stable-{n}" for n in range(1, 6)), "transient-a")
    c.send(FIRST, "transient-a")
    c.kill("stable-5")
    for pod in "stable-4", "transient-a":
        c.stop(pod)
        assert c.schedule(pod)
    is_ready = lambda pod: c.exec(pod, "sh", "/run/tagflow-config/ready") is not None
    until(lambda: all(map(is_ready, c.daemons)), 60)
    unready = {it: c.info(it)["handovers_left"] for it in c.daemons if not is_ready(it)}
finish(not unready, f"these pods are not ready: {unready}")
