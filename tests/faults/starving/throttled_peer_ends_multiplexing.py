#!/usr/bin/env python3
# Needs a quiet machine
"""Under `fifo-lm` a heavy coflow shares its link with the next, and a slow host holds up no other stage.

Host 7 runs for 5 ms in each 200, as under a CPU quota. Host 1 sends a giant to host 0, host 7 then has 60 light stages for
host 0, and host 2 then sends it 400 kB. `--out` turns all flows round. With `--control` host 7 is as throttled, but the light
stages are the healthy host 3's.
"""

import os
import signal
import sys
import threading
import time

from rig import MIB, Cluster, finish

POLICY = (
    sys.argv[sys.argv.index("--policy") + 1] if "--policy" in sys.argv else "fifo-lm"
)

with Cluster(8) as cluster:
    cluster.boot(
        lambda host, text: text.replace("fifo-tiers", POLICY).replace(
            "gbps = 1.0", "gbps = 0.5"
        )
    )
    path = cluster.file("a", os.urandom(4 * MIB))

    def stage(peer, length, times=1):
        ends = (0, peer) if "--out" in sys.argv else (peer, 0)
        extents = [{"path": path, "offset": 0, "length": length}] * times
        return {"flows": [{"from": ends[0], "to": ends[1], "extents": extents}]}

    over = threading.Event()

    def throttle():
        while not over.is_set():
            for number, seconds in (signal.SIGSTOP, 0.195), (signal.SIGCONT, 0.005):
                cluster.daemons[7].send_signal(number)
                time.sleep(seconds)

    time.sleep(1)
    assert cluster.submit(0, stage(1, 4 * MIB, 300))[1] < 300
    thread = threading.Thread(target=throttle, daemon=True)
    thread.start()
    light = stage(3 if "--control" in sys.argv else 7, 400_000)
    clients = [
        threading.Thread(target=cluster.submit, args=(0, light)) for _ in range(60)
    ]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    time.sleep(1.5)
    began = time.monotonic()
    state = cluster.outcome(0, cluster.submit(0, stage(2, 400_000))[0], 10)
    took = time.monotonic() - began
    over.set()
    thread.join()
    finish(
        state == "complete" and took < 1,
        "400 kB between healthy hosts, behind a giant: %s after %.2f s (half the link takes 0.013 s)"
        % (state, took),
    )
