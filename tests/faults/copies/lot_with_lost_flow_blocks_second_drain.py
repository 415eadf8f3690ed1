#!/usr/bin/env python3
# Mechanism: the store's files
"""docs/copies.md, on a coflow that has lost flows for good: "The host may go once another has all the rest."

One of a complete coflow's two flows is damaged, and its source is gone. Hosts are then serviced in turn: the receiver
is drained with `--move --wait` and put back with `--cancel`, and the host that took its flows goes next.
Expected: the second drain returns too. Came: it waits until the release, beside idle hosts.
With --control no flow is damaged.
"""

import os
import sys

from addressed import Site
from pool import limits
from rig import finish, new_id

CONTROL = "--control" in sys.argv

with Site(5) as c:
    c.found(limits(host_timeout_ms=6000))
    c.settled()
    data = [os.urandom(20_000) for _ in range(2)]
    flows = [{"from": 2, "to": 1, "path": c.file(new_id(), it)} for it in data]
    url = c.submit(2, {"flows": flows})[0]
    assert c.outcome(2, url, 30) == "complete"
    for flow in flows:
        os.unlink(flow["path"])
    c.stop(1)
    for path in [] if CONTROL else c.segments("data", 1):
        with open(path, "r+b") as segment:
            if (at := segment.read().find(data[0][100:116])) >= 0:
                os.pwrite(segment.fileno(), bytes([data[0][100] ^ 1]), at)
    c.start(1)
    assert c.check(1, url, data[0]) == ("ok" if CONTROL else "data_lost")
    assert c.command(1, "drain", "--move", "--wait")
    assert c.command(1, "drain", "--cancel")
    c.settled()
    holders = c.call(2, "GET", url + "/flows")[1]["receivers"][0]["holders"]
    [heir] = {it["host"] for it in holders} - {1}
    said = c.command(heir, "drain", "--move", "--wait", seconds=30)
    has_it = c.call(1, "GET", url + "/flows/0/1?anywhere=true")[1] == data[1]
finish(
    bool(said) and has_it,
    f"the drain of host {heir} {'ended' if said else 'has not ended in 30 s'}; host 1 serves the sound flow: {has_it}",
)
