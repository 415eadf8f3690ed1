#!/usr/bin/env python3
"""A silent host that a coflow needs fails it within the host timeout, and one with no work left fails nothing.

A receiver restarts in the middle of a flow. When the flow is saved, it says so, and reads it back for its digest. It dies
for good during that read. The steward cannot complete the coflow without the digest, and does not fail it, since the
receiver has every flow. So there is never a verdict (here five host timeouts of 6 s), and the status names no holdup.

With --control the receiver dies for good a little earlier, before the flow is saved."""

import os
import sys
import time

from rig import MIB, Cluster, finish

TIMEOUT_S, SIZE = 6, 600 * MIB
with Cluster(6) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = %d" % (TIMEOUT_S * 1000)
        )
    )
    piece = {"path": c.file("a", os.urandom(20 * MIB))}
    time.sleep(2)
    for attempt in range(4):
        url, status, _ = c.submit(
            0,
            {
                "flows": [
                    {"from": 1, "to": 2, "extents": [piece] * (SIZE // (20 * MIB))}
                ]
            },
        )
        assert status == 200

        def await_status(reached):
            while (
                not reached(body := c.call(0, "GET", url)[1])
                and body["state"] == "running"
            ):
                time.sleep(0.005)
            return body

        await_status(lambda body: body["bytes_saved"] > SIZE // 10)
        c.kill(2)
        c.start(2)
        early = "--control" in sys.argv
        await_status(
            lambda body: (
                body["bytes_saved"] > SIZE // 2 if early else body["flows_saved"] == 1
            )
        )
        c.kill(2)
        outcome = c.outcome(0, url, 5 * TIMEOUT_S)
        if outcome != "complete":
            break
        c.start(2)  # The read was over before the kill.
        c.call(0, "DELETE", url)
    holdups = c.call(0, "GET", url)[1]["holdups"]
finish(
    outcome != "running",
    "five host timeouts after its receiver died, the coflow is %s, with holdups %s"
    % (outcome, holdups),
)
