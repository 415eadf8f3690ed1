#!/usr/bin/env python3
"""A batch that names a host which has been dead for a while fails its whole coflow within half a second.

The host timeout is 10 s, or 60 s with --defaults. With --control the host has only just died."""

import os
import sys
import time

import rig

control, timeout = "--control" in sys.argv, 60 if "--defaults" in sys.argv else 10


def edit(host, text):
    return text.replace(
        "host_timeout_ms = 60000", "host_timeout_ms = %d" % (timeout * 1000)
    )


with rig.Cluster(6) as c:
    c.boot(edit)
    path = c.file("a", os.urandom(100_000))
    url, status, body = c.submit(0, {"open": True})
    assert (
        c.call(
            0,
            "PUT",
            url + "/batches/0",
            {"flows": [{"from": 1, "to": 2, "path": path}]},
        )[0]
        == 200
    )
    c.kill(5)
    time.sleep(1 if control else timeout + 8)
    status, body = c.call(
        0,
        "PUT",
        url + "/batches/1?until=trouble",
        {"flows": [{"from": 5, "to": 2, "path": path}]},
    )
    print("the batch gets", status, body.get("troubles") or body)
    time.sleep(2)  # the owner finds a stand-in
    status, body = c.call(
        0, "PUT", url + "/reroutes/0", {"senders": [{"from": 5, "to": 4}]}
    )
    c.call(0, "POST", url + "/seal")
    outcome = c.outcome(0, url, 5)
    rig.finish(
        outcome == "complete",
        "a reroute 2 s after the batch gets %d, and the coflow is %s"
        % (status, outcome),
    )
