#!/usr/bin/env python3
"""A host that has no work left fails nothing.

An open coflow has two flows, 0 to 1 and 2 to 3. The second is rerouted to sender 4, or with --restart its
sender is restarted. Both are saved, and the register has had 4 s to note that. Then hosts 0, the steward, and 1
die, and the coflow is sealed. It must complete. With --control the second flow is left alone.
"""

import os
import sys
import time

from rig import Cluster, finish


def limits(_, text):
    return text.replace("host_timeout_ms = 60000", "host_timeout_ms = 8000")


with Cluster(6) as c:
    c.boot(limits)
    a, b = (c.file(name, os.urandom(100_000)) for name in "ab")
    url, status, body = c.submit(0, {"open": True})
    assert status == 200, body
    flows = [{"from": 0, "to": 1, "path": a}, {"from": 2, "to": 3, "path": b}]
    assert c.call(0, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    time.sleep(1)
    if "--control" in sys.argv:
        pass
    elif "--restart" in sys.argv:
        c.kill(2)
        c.start(2)
    else:
        moves = {"senders": [{"from": 2, "to": 4}]}
        assert c.call(0, "PUT", url + "/reroutes/0", moves)[0] == 200
    time.sleep(4)
    body = c.call(5, "GET", url)[1]
    assert (body["flows_saved"], body["holdups"]) == (2, []), body
    c.kill(0)
    c.kill(1)
    while c.call(5, "POST", url + "/seal")[0] != 200:
        pass
    body = c.call(5, "GET", url + "?wait_ms=40000")[1]
    finish(
        body["state"] == "complete",
        "with %d of 2 flows saved, the coflow is %s"
        % (body["flows_saved"], body.get("failure") or body["state"]),
    )
