#!/usr/bin/env python3
"""A reroute keeps "every other saved flow", and a silent host with no work left fails nothing. lost-hosts.md says that a new
sender "needs the files even of entries whose flows are all saved; `flow` can leave those out". Host 3 has delivered one map and dies
before its second. Only the second is rerouted, with `flow` (with `--control`, both are). All flows get saved, and the coflow must complete."""

import sys
import time

from rig import Cluster, finish

with Cluster(7) as c:
    c.boot()
    url, status, _ = c.submit(
        0,
        {
            "shuffles": [
                {
                    "senders": [
                        {"host": 3, "path": c.file("map-0", b"a" * 1000)},
                        {"host": 3, "path": c.root + "/map-1", "late": True},
                    ],
                    "receivers": [{"host": 1}, {"host": 2}],
                }
            ]
        },
    )
    assert status == 200
    time.sleep(3)
    assert c.call(0, "GET", url)[1]["flows_saved"] == 2
    c.kill(3)
    assert c.call(0, "GET", url + "?wait_ms=10000&until=trouble")[1]["troubles"] == [
        {"host": 3, "kind": "silent"}
    ]
    c.file("map-1", b"b" * 1000)
    moves = [
        {"from": 3, "to": 6, "flow": flow}
        for flow in ([0, 2] if "--control" in sys.argv else [2])
    ]
    assert c.call(0, "PUT", url + "/reroutes/0", {"senders": moves})[0] == 200
    began, status = (
        time.time(),
        c.call(0, "GET", url + "?wait_ms=80000", timeout=100)[1],
    )
finish(
    status["state"] == "complete",
    "after %d s the coflow is %s, with %d of %d flows saved %s"
    % (
        time.time() - began,
        status["state"],
        status["flows_saved"],
        status["flows"],
        status.get("failure", ""),
    ),
)
