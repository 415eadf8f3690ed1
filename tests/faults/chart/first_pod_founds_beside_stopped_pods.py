#!/usr/bin/env python3
"""docs/membership.md: "An empty disk alone never founds a cluster."

The chart has been upgraded since its install. The tokens' secret is deleted, every stable pod is stopped, and the first starts on an
empty volume. It must wait, until an operator says that it may found a cluster. With --at-once there is no upgrade.
"""

import os
import shutil
import sys

from pool import until
from rig import finish
from rigs.chart import FIRST, Chart

with Chart() as c:
    c.install("stable-1")
    pods = c.kinds["StatefulSet"]
    if "--at-once" not in sys.argv:
        c.render("--is-upgrade")
    assert c.kinds["StatefulSet"] == pods
    c.kill(FIRST), c.kill("stable-1")
    shutil.rmtree(c.home(FIRST)), os.unlink("/run/stable/token")
    c.schedule(FIRST, seconds=0)
    has_founded = lambda: os.path.exists(c.state(FIRST) + "/founder")
    assert until(lambda: has_founded() or "may-found" in c.last_words(FIRST), 60)
    early = has_founded()
    c.exec(FIRST, "touch", "/var/lib/tagflow/may-found")
    assert until(has_founded, 60)
finish(not early, f"the first pod founded a cluster by itself: {early}")
