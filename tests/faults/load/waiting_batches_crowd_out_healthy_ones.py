#!/usr/bin/env python3
"""Batches that wait for one dead sender must not keep a host from taking any other batch of their coflow.

Promise (batches.md): in an independent coflow "each batch is saved, fails or is withdrawn on its own", and a silent host fails only
"the batches that wait for it". lost-hosts.md: "A submission or a batch that names a dead host is admitted within 1.5 s", and the clients
"repeat the call until the host is back or rerouted".

Steps: host 3 dies. A driver at host 0 adds 400 batches that name it, and repeats each as the manual says. It then adds one
between two healthy hosts, and repeats that for 20 s.

Expected: 200 at once.

With --control there are 100 such batches.
"""

import sys
import threading
import time

from rig import Cluster, finish

COUNT = 100 if "--control" in sys.argv else 400
with Cluster(6) as c:
    c.boot()
    url = c.submit(0, {"open": True, "independent": True})[0]
    c.kill(3)
    over = threading.Event()

    def add(number, sender):
        flow = {"from": sender, "to": 4, "path": c.file(f"map{number}", b"x" * 1000)}
        return c.call(0, "PUT", f"{url}/batches/{number}", {"flows": [flow]})

    def persist(number):
        while not over.is_set() and (answer := add(number, 3))[0] in (429, 503):
            time.sleep(answer[1].get("retry_after_ms", 0) / 1000)

    for number in range(COUNT):
        threading.Thread(target=persist, args=[number], daemon=True).start()
    time.sleep(3)
    began, refusals = time.time(), 0
    while (answer := add(1000, 2))[0] == 429 and time.time() < began + 20:
        refusals += 1
        time.sleep(answer[1]["retry_after_ms"] / 1000)
    took = time.time() - began
    over.set()
finish(
    answer[0] == 200 and not refusals,
    f"a healthy batch got {answer[0]} after {took:.1f} s and {refusals} refusals: {answer[1].get('message')}",
)
