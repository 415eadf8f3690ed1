#!/usr/bin/env python3
"""docs/copies.md: `drain --move --wait` has each lot copied, and "returns when the host can be stopped".

With no fault, an independent coflow has some host rerouted. Later a batch is withdrawn, and the coflow completes.
Expected: a receiver can be drained. Came: its heir waits for the dropped batch's flow, and the drain never ends.
With --control there is no reroute.
"""

import os
import sys

from addressed import Site
from pool import until
from rig import finish, new_id

CONTROL = "--control" in sys.argv


def add(c, url, batch, sender, receiver):
    flow = {"from": sender, "to": receiver, "path": c.file(new_id(), os.urandom(5000))}
    assert c.call(0, "PUT", f"{url}/batches/{batch}", {"flows": [flow]})[0] == 200
    assert until(
        lambda: len(c.call(0, "GET", url + "/batches")[1]["events"]) > batch, 20
    )


with Site(6) as c:
    c.found()
    c.settled()
    url = c.submit(0, {"open": True, "independent": True})[0]
    add(c, url, 0, 1, 2)
    add(c, url, 1, 1, 3)
    if not CONTROL:
        moves = {"receivers": [{"from": 3, "to": 4}]}
        assert c.call(0, "PUT", url + "/reroutes/1", moves)[0] == 200
    add(c, url, 2, 1, 2)
    assert c.call(0, "DELETE", url + "/batches/2")[0] == 200
    assert c.call(0, "POST", url + "/seal?wait_ms=20000")[1]["state"] == "complete"
    ended = c.command(2, "drain", "--move", "--wait", seconds=80)
    risks = c.call(0, "GET", url)[1].get("at_risk")
finish(
    ended,
    f"the drain {'ended' if ended else 'has not ended in 80 s'}; at_risk: {risks}",
)
