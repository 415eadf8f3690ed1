#!/usr/bin/env python3
"""A silent host that "has no work left fails nothing". Host 3 has delivered its one source. It is restarted, and then so is receiver 1
(not with --control), as in a rollout. Seconds later host 3 dies. Another mapper is late, and then delivers. The host timeout is 6 s.
With --stand-in, host 3 is not restarted but has taken over from host 6. With --after, the receiver restarts once host 3 is dead."""

import os
import sys
import time

import rig

with rig.Cluster(7) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 6000"
        )
    )
    first = 6 if "--stand-in" in sys.argv else 3
    done = {
        "senders": [{"host": first, "path": c.file("a", b"a" * 1000)}],
        "receivers": [{"host": 1}, {"host": 2}],
    }
    late = {"from": 4, "to": 1, "path": c.root + "/b", "late": True}
    url, status, _ = c.submit(0, {"flows": [late], "shuffles": [done]})
    assert status == 200
    time.sleep(2)
    if first == 3:
        c.kill(3)
        c.start(3)
    else:
        moves = {"senders": [{"from": 6, "to": 3}]}
        assert c.call(0, "PUT", url + "/reroutes/0", moves)[0] == 200
    time.sleep(3)
    if "--after" in sys.argv:
        c.kill(3)
    if "--control" not in sys.argv:
        c.kill(1)
        c.start(1)
    time.sleep(4)
    assert c.call(0, "GET", url)[1]["flows_saved"] == 2
    if 3 in c.daemons:
        c.kill(3)
    os.rename(c.file("new", b"b"), c.root + "/b")
    body = c.call(5, "GET", url + "?wait_ms=25000")[1]
rig.finish(
    body["state"] == "complete",
    "the coflow is %s with %d of 3 flows saved %s"
    % (body["state"], body["flows_saved"], body.get("failure", "")),
)
