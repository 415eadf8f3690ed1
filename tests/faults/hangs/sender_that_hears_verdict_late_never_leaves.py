#!/usr/bin/env python3
"""When two senders of a complete independent coflow leave together, one can wait for ever with nothing left to move.

Promise (membership.md): `leave` "returns when you can stop the daemon".

No fault. Hosts 0 and 1 send to host 2, and host 1 to itself, in an independent coflow, which completes. Lot 2 moves to host 0
(here by a reroute; a drain of host 2 does the same). `leave` starts on host 0, whose link is slow, and then
`drain --move` on host 1. Host 0's copy moves on to another host.
Expected: `leave` on host 0 returns.
Came: it holds no byte, the status has no `at_risk`, and "1 coflows still need it" until the release or a second `leave`.

With --control host 1 stays.
"""

import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor

from pool import Pool, until
from rig import MIB, finish


def edit(host, text):
    return re.sub(r"(?m)^gbps = .*", "gbps = 0.02", text) if host == 0 else text


with Pool(5) as c:
    c.boot(edit)
    data = os.urandom(6 * MIB)
    url = c.submit(4, {"open": True, "independent": True})[0]
    flows = [
        {"from": 1, "to": 2, "path": c.file("a", data)},
        {"from": 0, "to": 2, "path": c.file("b", b"b")},
        {"from": 1, "to": 1, "path": c.file("c", b"c")},
    ]
    assert c.call(4, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    c.call(4, "POST", url + "/seal")
    assert until(lambda: c.outcome(4, url, 5) == "complete", 60)

    def holders():
        lots = c.call(4, "GET", url + "/flows")[1].get("receivers", [])
        return {(it["host"], it["state"]) for lot in lots for it in lot["holders"]}

    moves = {"receivers": [{"from": 2, "to": 0}]}
    assert c.call(4, "PUT", url + "/reroutes/0", moves)[0] == 200
    assert until(lambda: holders() == {(0, "whole"), (1, "whole")}, 90)
    first = ThreadPoolExecutor().submit(c.command, 0, "leave", seconds=120)
    until(lambda: (0, "leaving") in holders() or first.done(), 60)
    if "--control" not in sys.argv:
        assert c.command(1, "drain", "--move") is not None
    left = first.result()
    risks, places = c.call(4, "GET", url)[1].get("at_risk"), holders()
finish(
    left is not None,
    f"leave {'returned' if left else 'did not return'}; the lot is on {places}, and at_risk is {risks}",
)
