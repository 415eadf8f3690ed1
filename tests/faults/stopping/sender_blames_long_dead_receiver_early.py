#!/usr/bin/env python3
"""A host has "its whole timeout from when it is given work": "The 60 s count from then, however long the host has been dead".
A batch names a receiver that has been dead for longer than the host timeout, and the owner reroutes it after 0.7 of that time.

The host timeout is 10 s, or 60 s with --defaults. With --control the host has only just died.
With --takeover the dead host is a sender, and the coflow's steward dies just after the batch."""

import os
import sys
import time

import rig

control, timeout = "--control" in sys.argv, 60 if "--defaults" in sys.argv else 10
takeover = "--takeover" in sys.argv


def edit(host, text):
    return text.replace(
        "host_timeout_ms = 60000", "host_timeout_ms = %d" % (timeout * 1000)
    )


def flow(sender, receiver):
    return {"flows": [{"from": sender, "to": receiver, "path": path}]}


with rig.Cluster(6) as c:
    c.boot(edit)
    path = c.file("a", os.urandom(100_000))
    url, status, body = c.submit(0, {"open": True})
    assert c.call(0, "PUT", url + "/batches/0", flow(1, 2))[0] == 200
    c.kill(5)
    # Hosts that admit coflows of their own notice that host 5, one of their keepers, is silent.
    for host in range(1, 5):
        assert c.submit(host, flow(1, 2))[1] == 200
    time.sleep(0.5 if control else timeout + 2)
    began = time.time()
    status, body = c.call(
        0, "PUT", url + "/batches/1", flow(5, 2) if takeover else flow(1, 5)
    )
    print("the batch gets", status, body.get("troubles") or body)
    if takeover:
        c.kill(0)
    body = c.call(
        2, "GET", "%s?wait_ms=%d" % (url, 1000 * (began + 0.7 * timeout - time.time()))
    )[1]
    print(
        "%.1f s after the batch it is %s %s"
        % (time.time() - began, body["state"], body.get("failure", ""))
    )
    side = "senders" if takeover else "receivers"
    status, body = c.call(2, "PUT", url + "/reroutes/0", {side: [{"from": 5, "to": 4}]})
    c.call(2, "POST", url + "/seal")
    outcome = c.outcome(2, url, 5)
rig.finish(
    outcome == "complete",
    "the reroute gets %d, and the coflow is %s" % (status, outcome),
)
