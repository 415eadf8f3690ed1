#!/usr/bin/env python3
# Needs a quiet machine
"""Under `fifo-lm` a heavy coflow shares its link with the next, and a dead host holds up no other stage.

Host 3 is killed, and a 1 MiB coflow from host 0 to it stays unfinished. Then host 0 sends a giant to host 1, and after it
2 MiB to host 2. Neither has anything to do with host 3. With `--control` the coflow to the dead host is left out.
"""

import os
import sys
import time

from rig import MIB, Cluster, finish

with Cluster(6) as cluster:
    cluster.boot(
        lambda host, text: text.replace('"fifo-tiers"', '"fifo-lm"').replace(
            "gbps = 1.0", "gbps = 0.1"
        )
    )
    path = cluster.file("a", os.urandom(2 * MIB))
    flow = lambda to, times: {
        "from": 0,
        "to": to,
        "extents": [{"path": path, "offset": 0, "length": 2 * MIB}] * times,
    }
    cluster.kill(3)
    if "--control" not in sys.argv:
        assert cluster.submit(0, {"flows": [flow(3, 1)]})[1] < 300
    giant = cluster.submit(0, {"flows": [flow(1, 150)]})[0]
    time.sleep(2)
    began = time.monotonic()
    small = cluster.submit(0, {"flows": [flow(2, 1)]})[0]
    state = cluster.outcome(0, small, 60)
    took = time.monotonic() - began
    finish(
        state == "complete" and took < 5,
        "2 MiB behind a giant at 100 Mbit/s: %s after %.1f s (half the link takes 0.34 s)"
        % (state, took),
    )
