#!/usr/bin/env python3
"""To send a flow of an open ordinary coflow counts as reading it (batches.md), so no stand-in's bytes replace it.

The coflow has two copies. Every host but the receiver sends the flow on, so one of them holds a copy that serves nobody.
Its sender is then rerouted to other bytes, and the coflow is sealed.
"""

from rig import Cluster, finish

with Cluster(4) as c:
    c.boot()
    url = c.submit(0, {"open": True, "copies": 2})[0]
    flow = {"from": 0, "to": 1, "path": c.file("old", b"old")}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    path, sent = f"tagflow:flow/{url.split('/')[-1]}/0/0", []
    for host in (0, 2, 3):
        onward = c.submit(0, {"flows": [{"from": host, "to": 3, "path": path}]})[0]
        sent.append((c.outcome(0, onward, 90), c.check(3, onward, b"old")))
    move = {"from": 0, "to": 2, "flow": 0, "source": {"path": c.file("new", b"new")}}
    c.call(0, "PUT", url + "/reroutes/0", {"senders": [move]})
    c.call(0, "POST", url + "/seal")
    outcome, read = c.outcome(0, url, 90), c.check(1, url, b"old")
finish(
    sent == [("complete", "ok")] * 3 and (outcome, read) == ("source_changed", "ok"),
    f"sending it on gives {sent}; the coflow ends as {outcome}, and its first bytes read {read}",
)
