#!/usr/bin/env python3
"""`tagflow leave` makes the daemon spin for good, if the host runs an open coflow that has rerouted its flows.

Promise (membership.md): `leave` "returns when you can stop the daemon". batches.md gives these very steps:
"A drain moves its flows only once it is complete, so reroute a receiver to free it sooner."

No fault. An independent coflow is opened at host 0, and a batch to host 0 is saved. Receiver 0 is rerouted to host 1.
`tagflow leave` runs on host 0.
Expected: `leave` returns, and the flow can be read on host 1.
Came: as soon as host 0 is removed, its engine loops at 100% of a core and answers nothing. `leave` never succeeds.

With --control the coflow is opened at host 1. --hosts N sets the size. --failed shows it for a cancelled ordinary coflow.
"""

import os
import sys

from pool import Pool, until
from rig import finish

HOSTS = int(sys.argv[sys.argv.index("--hosts") + 1]) if "--hosts" in sys.argv else 3
FAILED = "--failed" in sys.argv


with Pool(HOSTS) as c:
    c.boot()
    data = os.urandom(100_000)
    terms = {"open": True, "independent": not FAILED}
    url = c.submit(int("--control" in sys.argv), terms)[0]
    flows = [{"from": 1, "to": 0, "path": c.file("a", data)}]
    flows += [{"from": 0, "to": 1, "path": c.file("b", b"b")}] * FAILED
    assert c.call(1, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    assert c.check(0, url, data) == "ok"
    moves = {"receivers": [{"from": 0, "to": 1}]}
    assert c.call(1, "PUT", url + "/reroutes/0", moves)[0] == 200
    assert c.check(1, url, data) == "ok"
    if FAILED:
        assert c.call(1, "POST", url + "/cancel")[0] == 200
    left = c.command(0, "leave", seconds=90) is not None
    is_served = left and until(lambda: c.check(1, url, data) == "ok", 60)
finish(is_served, f"the host has left: {left}; the stand-in then serves: {is_served}")
