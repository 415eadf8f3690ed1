#!/usr/bin/env python3
""" "Declared bytes are reserved at admission", and other bytes never take that space.

A receiver has `max_bytes` of 64 MiB. A coflow that declares 40 MiB is admitted, and waits for its late source. A second
declares 22 MB, in 110,000 flows of 200 bytes. It may be refused. There is no fault and no other program, so the first must
complete. `--control` sends the 22 MB as 400 flows.
"""

import os
import struct
import sys

from rig import MIB, Cluster, finish

FLOWS = 400 if "--control" in sys.argv else 110_000
SIZE, COLUMNS = 22_000_000 // FLOWS, 400
with Cluster(4) as c:
    c.boot(
        lambda host, text: text.replace(
            'dir = "data"', 'dir = "data"\nmax_bytes = %d' % (64 * MIB)
        )
    )
    late = c.root + "/late"
    first, status, body = c.submit(
        0,
        {
            "flows": [
                {"from": 0, "to": 1, "path": late, "bytes": 40 * MIB, "late": True}
            ]
        },
    )
    assert status == 200, body
    sender = {
        "host": 2,
        "path": c.file("data", os.urandom(SIZE * COLUMNS)),
        "index": c.file(
            "index", b"".join(struct.pack(">Q", n * SIZE) for n in range(COLUMNS + 1))
        ),
    }
    shuffle = {
        "senders": [sender] * (FLOWS // COLUMNS),
        "receivers": [{"host": 1, "bytes": 22_000_000 // COLUMNS}] * COLUMNS,
    }
    second, _, body = c.submit(0, {"shuffles": [shuffle]})
    small = body.get("code") or c.outcome(0, second, 60)
    stored = c.call(1, "GET", "/v1/host")[1]["stored_bytes"]
    os.rename(c.file("ready", os.urandom(40 * MIB)), late)
    declared = c.outcome(0, first, 30)
finish(
    declared == "complete",
    "the 22 MB ended as %s and took %.1f MiB; the coflow with the reservation ended as %s"
    % (small, stored / MIB, declared),
)
