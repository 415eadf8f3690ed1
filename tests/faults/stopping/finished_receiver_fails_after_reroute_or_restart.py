#!/usr/bin/env python3
"""A silent host that "has no work left fails nothing". An open coflow's receiver is rerouted, and the new one saves its flow. It dies 4 s later, and the coflow is sealed.
With `--restart` there is no reroute, and the receiver was restarted in the middle of a flow. `--control` has neither. The steward lives, and the host timeout is 6 s."""

import os
import sys
import time

from rig import MIB, Cluster, finish

with Cluster(7) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 6000"
        )
    )
    url, receiver = c.submit(0, {"open": True})[0], 1
    for number, size in enumerate([5000, 40 * MIB]):
        time.sleep(number)
        flows = [{"from": 3, "to": 1, "path": c.file(str(number), os.urandom(size))}]
        answer = c.call(0, "PUT", "%s/batches/%d" % (url, number), {"flows": flows})
        assert answer[0] == 200, answer
    time.sleep(0.15)
    if "--restart" in sys.argv:
        c.kill(1)
        c.start(1)
    elif "--control" not in sys.argv:
        receiver = 5
        answer = c.call(
            0, "PUT", url + "/reroutes/0", {"receivers": [{"from": 1, "to": 5}]}
        )
        assert answer[0] == 200, answer
    while c.call(0, "GET", url)[1]["flows_saved"] < 2:
        time.sleep(0.1)
    time.sleep(4)
    c.kill(receiver)
    body = c.call(0, "POST", url + "/seal?wait_ms=25000")[1]
finish(
    body["state"] == "complete",
    "the coflow is %s with %d of 2 flows saved %s"
    % (body["state"], body["flows_saved"], body.get("failure", "")),
)
