#!/usr/bin/env python3
"""Under the Helm chart, a first pod that loses its volume founds a separate cluster if the tokens' secret is gone.

Promise: P2, and membership.md: "An empty disk alone never founds a cluster." kubernetes.md admits it: "Keep that secret."

Steps: six stable pods run the chart's own start script, with no kubelet. A coflow completes. The secret is deleted, and the
first pod starts again on an empty volume. The others run throughout, and nothing is cut. A client on the first pod's node
asks for the coflow, repeats its submission and cancels it.
Expected: the pod waits, or says `complete` or `unavailable`. Came: it is healthy, and says `not_found` and `cancelled`.
With --control the secret stays. It needs root.
"""

import os
import shutil
import time

from rig import finish
from rigs.chart import CONTROL, FIRST, Chart
from rigs.mishaps import said

OTHER = "stable-4"

with Chart() as c:
    c.install(*(f"stable-{n}" for n in range(1, 6)))
    url = c.submit(OTHER, {"open": True})[0]
    flow = {"from": 4, "to": 5, "path": c.file("a", b"saved")}
    c.call(OTHER, "PUT", url + "/batches/0", {"flows": [flow]})
    assert said(c.call(OTHER, "POST", url + "/seal?wait_ms=10000")) == "complete"
    c.kill(FIRST)
    shutil.rmtree(c.home(FIRST))
    if not CONTROL:
        os.unlink("/run/stable/token")
    c.schedule(FIRST, seconds=15)
    time.sleep(5)
    health, first = c.call(FIRST, "GET", "/healthz")[0], c.outcome(FIRST, url, 0)
    c.call(FIRST, "PUT", url, {"open": True})
    second, elsewhere = (
        said(c.call(FIRST, "POST", url + "/cancel")),
        c.outcome(OTHER, url, 0),
    )
finish(
    first != "not_found" and second != "cancelled",
    f"at the first pod /healthz gives {health}, a status {first} and a cancel {second}. Another pod says {elsewhere}",
)
