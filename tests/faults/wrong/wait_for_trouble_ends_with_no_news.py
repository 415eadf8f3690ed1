#!/usr/bin/env python3
"""A wait with `until=trouble` gives "the verdict as soon as there is one, else the status after `wait_ms`", or "the status as soon as
a host is silent or slow". The coflow waits for a late source on host 3. Hosts 3, 4 and 5 are paused for 3 s. The wait of 20 s must not end
early with neither a verdict nor a trouble. With --control only host 3 is paused."""

import signal
import sys
import threading
import time

import rig

paused = [3] if "--control" in sys.argv else [3, 4, 5]
with rig.Cluster(6) as c:
    c.boot()
    url, status, _ = c.submit(
        0, {"flows": [{"from": 3, "to": 1, "path": c.root + "/late", "late": True}]}
    )
    assert status == 200

    def send(number):
        for host in paused:
            c.daemons[host].send_signal(number)

    timers = [
        threading.Timer(1, send, [signal.SIGSTOP]),
        threading.Timer(4, send, [signal.SIGCONT]),
    ]
    for timer in timers:
        timer.start()
    began = time.time()
    status, body = c.call(0, "GET", url + "?wait_ms=20000&until=trouble")
    took = time.time() - began
    for timer in timers:
        timer.join()
rig.finish(
    bool(body.get("troubles")) or took > 19,
    "after %.1f s the wait gets %d, %s, with the troubles %s"
    % (took, status, body.get("state"), body.get("troubles")),
)
