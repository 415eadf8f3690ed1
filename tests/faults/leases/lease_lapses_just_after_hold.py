#!/usr/bin/env python3
"""A hold on a host that is no sender or receiver does not renew the lease, so the flows are deleted just after it ends.

Promise (leases.md): "A wait, a read or a hold renews it for as long as it lasts, at any host", and "A lease can run
long, but never short". P5: saved bytes are deleted only by a lease of the owner's choosing.

Steps, with no fault: four hosts, and complete coflows from host 0 to host 1 with a lease of 8 s. The owner holds each
at host 3 for 7.5 s, one by `PUT .../holds/1` and one by `GET .../hold`. It reads the flows 3 s after the holds end.

Expected: both are served, since the lease has 5 s left. Came: `released`, and the flows are gone.
With --control the holds are at the receiver.
"""

import os
import socket
import sys
import time

from rig import Cluster, finish

LEASE, HELD, IDLE = 8, 7.5, 3
at = 1 if "--control" in sys.argv else 3
with Cluster(4) as c:
    c.boot()
    data, urls = os.urandom(100_000), {}
    flows = [{"from": 0, "to": 1, "path": c.file("a", data)}]
    for how in ("process", "connection"):
        urls[how] = c.submit(0, {"flows": flows, "lease_ms": LEASE * 1000})[0]
    for url in urls.values():
        assert c.outcome(0, url, 5) == "complete"
    hold = f"{urls['process']}/holds/1?pid={os.getpid()}"
    assert c.call(at, "PUT", hold)[1]["held"]
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(c.home(at) + "/api.sock")
        link.sendall(
            f"GET {urls['connection']}/hold HTTP/1.1\r\nHost: x\r\n\r\n".encode()
        )
        time.sleep(HELD)
        ended = time.time()
        assert c.call(at, "DELETE", hold)[0] == 204
    time.sleep(IDLE)
    reads = {how: c.check(1, url, data) for how, url in urls.items()}
    idle = time.time() - ended
    assert idle < LEASE, "the machine is too slow for this test"
    finish(
        set(reads.values()) == {"ok"},
        f"{idle:.1f} s after holds at host {at} ended, with a lease of {LEASE} s, reads gave {reads}",
    )
