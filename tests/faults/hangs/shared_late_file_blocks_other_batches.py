#!/usr/bin/env python3
"""docs/batches.md: "each batch is saved, fails or is withdrawn on its own".

A dead host's batch sends one file to two hosts, and a late one too. It is rerouted to host 1, which is then asked to keep
a file. That must not wait for the late source.
"""

from rig import UNBOUND, Cluster, finish
from streams import Stream

with Cluster(6) as c:
    c.boot()
    c.kill(5)
    s, shared = Stream(c), c.file("shared", b"shared")
    flows = [{"from": 5, "to": to, "path": shared} for to in (2, 3)]
    flows += [it | {"path": c.root + "/late", "late": True} for it in flows]
    status, answer = c.call(0, "PUT", s.url + "/batches/0" + UNBOUND, {"flows": flows})
    assert (status, answer["state"]) == (202, "open")
    move = {"senders": [{"from": 5, "to": 1, "late": True}]}
    assert s.call("PUT", "/reroutes/0", move)["state"] == "open"
    body = {"paths": [c.file("a", b"hello")]}
    status, answer = c.call(1, "PUT", s.url + "/batches/1/files", body, timeout=15)
finish(status == 200, f"the keep gave {answer}")
