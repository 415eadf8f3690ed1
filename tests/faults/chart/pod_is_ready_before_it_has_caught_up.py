#!/usr/bin/env python3
"""docs/kubernetes.md: "A pod is ready only once it has caught up".

One of three stable pods restarts while the others are stopped. A roll-out must not take that for a voter.
"""

from pool import until
from rig import finish
from rigs.chart import FIRST, Chart

OTHERS = "stable-1", "stable-2"

with Chart() as c:
    c.install(*OTHERS)
    is_ready = lambda: c.exec(FIRST, "sh", "/run/tagflow-config/ready") is not None
    assert until(is_ready, 30)
    for pod in FIRST, *OTHERS:
        c.kill(pod)
    assert c.schedule(FIRST)
    early = is_ready()
    assert all(map(c.schedule, OTHERS)) and until(is_ready, 60)
finish(not early, f"before any other voter ran, the pod was ready: {early}")
