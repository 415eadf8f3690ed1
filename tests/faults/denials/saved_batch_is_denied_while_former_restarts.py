#!/usr/bin/env python3
# Expected to fail
"""A failed independent coflow answers a read of a saved batch as if it was never saved, while its holder restarts.

Promise (batches.md): "A failed coflow's saved batches can be read until its release, on any host with `anywhere=true`.
Its other batches get no event, and their reads give the coflow's failure." copies.md: "If every holder is silent or
cut off, the read waits for the host timeout and gives `host_lost`." P5: a restart "may cost time, never a right answer".

Steps: host 1 keeps a batch, and is killed. The owner reroutes it to host 2, and the coflow is cancelled before that
has the flow. Host 3 reads it with `anywhere`. Host 1 starts again 3 s into the read.

Expected: the read waits and gives the bytes, or an answer that may pass (`unavailable`, `host_lost`).
Came: `cancelled` at once, which is the final answer for a batch that was never saved. Later the same read works.

With --control there is no reroute, and the read waits for host 1.
"""

import os
import sys
import threading
import time

from rig import Cluster, finish
from streams import Stream

with Cluster(6) as c:
    c.boot()
    data = os.urandom(100_000)
    s = Stream(c)
    s.call("PUT", "/batches/0/bytes", data, host=1)
    assert s.fate(0) == "saved"
    c.kill(1)
    if "--control" not in sys.argv:
        answer = s.call("PUT", "/reroutes/0", {"receivers": [{"from": 1, "to": 2}]})
        assert isinstance(answer, dict), answer
    time.sleep(3)
    assert s.call("POST", "/cancel")["state"] == "failed"
    restart = threading.Timer(3, c.start, [1])
    restart.start()

    def read():
        body = s.call("GET", "/flows/0/0?anywhere=true", host=3)
        return "the bytes" if body == data else str(body)[:40]

    first = read()
    restart.join()
    time.sleep(3)
    later = read()
finish(
    first in ("the bytes", "unavailable", "host_lost") and later == "the bytes",
    f"while its holder was down the saved batch gave {first}, and afterwards {later}",
)
