#!/usr/bin/env python3
# Mechanism: the store's files
"""Declared bytes are reserved at admission, and "segments never pass `storage.max_bytes`".

A receiver is near its `max_bytes`, with the small flows of two coflows interleaved. A third coflow declares 1 MiB, is
admitted, and waits for its late source. One of the two is released, so the store compacts. There is no fault, and a release
only makes room, so the third must complete. `--control` leaves the release out.
"""

import glob
import os
import sys
import time

from rig import MIB, Cluster, finish, new_id

CAP = 10 * MIB


def add(url, number, size):
    """One small flow, saved before the next."""
    flow = {
        "from": 0,
        "to": 1,
        "extents": [{"path": source, "offset": number, "length": size}],
    }
    assert (
        c.call(0, "PUT", "%s/batches/%d" % (url, number), {"flows": [flow]})[0] == 200
    )
    assert c.call(1, "GET", "%s/flows/%d/0" % (url, number))[0] == 200


def du():
    try:
        return sum(
            os.stat(path).st_blocks * 512
            for path in glob.glob(c.home(1) + "/data/segment-[0-9]*")
        )
    except FileNotFoundError:
        return 0


with Cluster(4) as c:
    c.boot(
        lambda host, text: text.replace(
            'dir = "data"', 'dir = "data"\nmax_bytes = %d' % CAP
        )
    )
    source, (kept, released) = (
        c.file("source", os.urandom(MIB)),
        ["/v1/coflows/" + new_id() for _ in range(2)],
    )
    for url in kept, released:
        assert c.call(0, "PUT", url, {"open": True})[0] == 200
    for number in range(420):
        add(kept, number, 8000)
        add(released, number, 12000)
    for url in kept, released:
        assert c.call(0, "POST", url + "/seal?wait_ms=10000")[1]["state"] == "complete"
    late = c.root + "/late"
    third, status, body = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": late, "bytes": MIB, "late": True}]}
    )
    assert status == 200, body
    if "--control" not in sys.argv:
        c.call(0, "DELETE", released)
    most, end = 0, time.time() + 12
    while time.time() < end:
        most = max(most, du())
        time.sleep(0.0005)
    os.rename(c.file("ready", os.urandom(MIB)), late)
    outcome = c.outcome(0, third, 20)
    message, now = c.call(0, "GET", third)[1].get("failure", {}).get("message"), du()
finish(
    outcome == "complete" and most <= CAP,
    "the coflow with the reservation ended as %s (%s); segments took up to %.1f MiB of %d, and now %.1f"
    % (outcome, message, most / MIB, CAP / MIB, now / MIB),
)
