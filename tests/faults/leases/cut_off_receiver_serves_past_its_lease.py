#!/usr/bin/env python3
"""docs/leases.md: a lease never deletes a flow sooner than it was set to, counted from the last read that was answered.

A receiver is cut off for good. One client reads a small flow there again and again, and another takes a large one slowly.
The receiver must serve both until its permit ends, and neither afterwards. The other receiver must keep its flow for a
whole lease after that. With --control there is no cut, so the slow read ends whole.
"""

import http.client
import os
import sys
import threading
import time

from addressed import Site
from machines import cut
from pool import limits
from rig import MIB, finish

AT, LEASE = 5, 8


def read_slowly():
    reader = c.request(AT, "GET", url + "/flows/0/2")
    assert reader.status == 200
    try:
        while piece := reader.read(MIB):
            taken.append(len(piece))
            time.sleep(0.2)
    except (http.client.IncompleteRead, ConnectionError):
        pass


with Site(6) as c:
    c.found(limits(host_timeout_ms=3000, evict_after_ms=6000, call_timeout_ms=1500))
    assert c.settled()
    data, size, taken = os.urandom(1000), 128 * MIB, []
    small, large = c.file("small", data), c.file("large", bytes(size))
    ends = (AT, small), (1, small), (AT, large)
    flows = [{"from": 0, "to": to, "path": path} for to, path in ends]
    url = c.submit(0, {"flows": flows, "lease_ms": LEASE * 1000})[0]
    assert c.outcome(0, url, 60) == "complete"
    assert c.call(AT, "GET", url)[0] == 200
    is_cut = "--control" not in sys.argv
    if is_cut:
        cut([AT], range(AT))
    began = served_at = time.time()
    slow = threading.Thread(target=read_slowly)
    slow.start()
    while (is_cut or slow.is_alive()) and url[-36:] in c.command(1, "list"):
        assert time.time() < began + 90, "the lease does not lapse"
        asked_at = time.time()
        if c.check(AT, url, data) == "ok":
            served_at = asked_at
        time.sleep(0.2)
    ended_at = time.time()
    slow.join()
is_whole = sum(taken) == size
finish(
    served_at + LEASE <= ended_at and served_at > began + 1 and not is_whole
    if is_cut
    else is_whole,
    f"the last read was served after {served_at - began:.1f} s, and the flows went after {ended_at - began:.1f} s. "
    f"The slow read got {sum(taken) // MIB} MiB",
)
