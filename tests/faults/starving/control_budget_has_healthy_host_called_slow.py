#!/usr/bin/env python3
# Needs a quiet machine
"""A host that only has more to move is not reported slow.

No fault at all. A stage has one flow of 8 MiB from host 1 to host 0, and 20,000 flows of 1 kB from hosts 1 to 4 to host 0.
Its owner waits with `until=trouble`. With `--control` the small flows are 2,000 of 20 kB.
"""

import os
import struct
import sys
import time

from rig import MIB, Cluster, finish

gbps = sys.argv[sys.argv.index("--gbps") + 1] if "--gbps" in sys.argv else "0.1"
scale = float(gbps) / 0.1
parts, size = (10, 20_000) if "--control" in sys.argv else (100, 1000)
maps = int(50 * scale)

with Cluster(6) as cluster:
    cluster.boot(lambda host, text: text.replace("gbps = 1.0", "gbps = " + gbps))
    index = cluster.file(
        "index", struct.pack(">%dQ" % (parts + 1), *range(0, (parts + 1) * size, size))
    )
    data = cluster.file("data", os.urandom(parts * size))
    senders = [
        {"host": host, "path": data, "index": index, "bytes": parts * size}
        for host in (1, 2, 3, 4)
    ] * maps
    large = int(8 * MIB * scale)
    manifest = {
        "flows": [
            {
                "from": 1,
                "to": 0,
                "path": cluster.file("large", os.urandom(large)),
                "bytes": large,
            }
        ],
        "shuffles": [
            {
                "senders": senders,
                "receivers": [{"host": 0, "bytes": len(senders) * size}] * parts,
            }
        ],
    }
    began = time.monotonic()
    url, status, body = cluster.submit(5, manifest)
    assert status < 300, body
    body = cluster.call(5, "GET", url + "?wait_ms=30000&until=trouble")[1]
    finish(
        body["state"] == "complete",
        "after %.1f s the stage is %s, with troubles %s"
        % (time.monotonic() - began, body["state"], body.get("troubles", [])),
    )
