#!/usr/bin/env python3
"""docs/kubernetes.md: a transient pod whose directory has gone "stops with a message".

A node starts without the disk that has its directory. No new host may begin beneath it, and the old one must return with the disk.
"""

import os
import shutil

from rig import finish
from rigs.chart import FIRST, Chart

POD = "transient-a"

with Chart() as c:
    c.install(POD)
    url, data = c.send(FIRST, POD)
    c.stop(POD)
    os.rename(c.state(POD), c.dir + "/away")
    if c.schedule(POD):
        finish(False, f"without its volume the pod is host {c.info(POD)['host']}")
    shutil.rmtree(c.state(POD))
    os.rename(c.dir + "/away", c.state(POD))
    assert c.schedule(POD)
    read = c.check(POD, url, data)
finish(read == "ok", f"with its volume back, the pod's flow reads {read}")
