#!/usr/bin/env python3
"""guarantees.md: other hosts that are "dead, paused, cut off or restarting, however many" delay a lapse by "about the host timeout".

Of 60 hosts, host 7 and three others are dead, and a new machine joins in place of host 7. Ten coflows with a lease of
2 s then complete among other hosts, and their owners go away. All must be freed within twelve host timeouts."""

import os
import time

from pool import Pool
from rig import finish

TIMEOUT_S = 5
with Pool(60) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = %d" % (1000 * TIMEOUT_S)
        ).replace("call_timeout_ms = 20000", "call_timeout_ms = 3000"),
        lambda host: " rack=r%d" % (host // 6),
    )
    path = c.file("a", os.urandom(10_000))
    assert (
        c.outcome(
            0, c.submit(0, {"flows": [{"from": 1, "to": 2, "path": path}]})[0], 10
        )
        == "complete"
    )
    time.sleep(3)
    for host in 7, 20, 30, 40:
        c.kill(host)
    assert c.join(60, 0, rack="r1") == 60 and c.command(0, "hosts", "remove", 7)
    time.sleep(2)
    leased = []
    while len(leased) < 10:
        steward, receiver = 41 + len(leased), 10 + len(leased)
        url = "/v1/coflows/" + c.call(steward, "POST", "/v1/ids")[1]["id"]
        body = c.call(
            steward,
            "PUT",
            url + "?wait_ms=5000",
            {"flows": [{"from": 1, "to": receiver, "path": path}], "lease_ms": 2000},
        )[1]
        if body.get("state") == "complete":
            leased.append((receiver, url.split("/")[-1]))
    start = time.time()
    while leased and time.time() < start + 12 * TIMEOUT_S:
        time.sleep(0.5)
        # A status would renew the lease.
        leased = [
            (host, id)
            for host, id in leased
            if id in str(c.call(host, "GET", "/v1/coflows")[1])
        ]
    took = time.time() - start
finish(
    not leased,
    "%d of 10 coflows with a lease of 2 s are still held after %.0f s"
    % (len(leased), took),
)
