#!/usr/bin/env python3
"""The verdict deletes the last copy of a saved flow, though its new receiver is long dead, if that has also given up a flow of the batch.

Promise (batches.md): "The old receiver keeps its copies until the coflow is complete. While the new one is silent, the
old one cannot leave and the verdict waits". "Before the verdict, the new one reads those batches back from its disk."

Steps: a saved independent batch has a flow on host 1 and one on host 2, and its source is deleted. One reroute moves
receiver 1 to host 2, and receiver 2 to host 3. When both have their flows, host 2 dies for good. Once the status calls
it silent, the owner seals. If the coflow is still running 5 s later, it reroutes host 2 to host 4.

Expected: the verdict waits, and host 4 gets the flow from host 1.
Came: the coflow completes at once, and host 1 deletes the only copy.

With --control the first reroute moves only receiver 1, and the second moves only its flow.
"""

import os
import sys
import time

from rig import Cluster, finish
from streams import Stream

with Cluster(6) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 25000"
        )
    )
    data = os.urandom(100_000)
    path = c.file("a", data)
    s = Stream(c)
    s.add(0, [(0, 1, path), (0, 2, path)])
    assert s.fate(0) == "saved"
    os.unlink(path)
    moves = [{"from": 1, "to": 2}] + [{"from": 2, "to": 3}] * (
        "--control" not in sys.argv
    )
    s.call("PUT", "/reroutes/0", {"receivers": moves})
    assert s.read(2, 0) == data
    time.sleep(2)
    c.kill(2)
    assert s.call("GET", "?wait_ms=15000&until=trouble")["troubles"] == [
        {"host": 2, "kind": "silent"}
    ]
    time.sleep(2)
    state = s.call("POST", "/seal?wait_ms=5000")["state"]
    move = {
        "from": 2,
        "to": 4,
        **({"flow": 0, "batch": 0} if state == "running" else {}),
    }
    s.call("PUT", "/reroutes/1", {"receivers": [move]})
    got = c.check(4, s.url, data)
finish(
    got == "ok",
    f"with its new receiver dead the sealed coflow was {state}, and the flow then gave {got}",
)
