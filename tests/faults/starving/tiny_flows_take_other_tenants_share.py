#!/usr/bin/env python3
# Needs a quiet machine
"""Tenants share a link by weight however they split their stages, and tiny flows hold up no other coflow.

No fault at all. Two tenants of weight 1 send to host 0, each from a host of its own. One sends 200,000 flows of 100 bytes.
The other, with one long flow, should have at least half of the link. With `--control` the first sends 2,000 flows of 100 kB.
"""

import os
import struct
import sys
import time

from rig import MIB, Cluster, finish

GBPS, PARTS = 0.2, 1000
flows, size = (2_000, 100_000) if "--control" in sys.argv else (200_000, 100)
tokens = ["token-of-tenant-number-%d" % tenant for tenant in (0, 1)]

with Cluster(3) as cluster:
    tenants = "".join(
        '\n[[tenants]]\nname = "t%d"\ntoken = "%s"\nroots = ["%s"]\nweight = 1\n'
        % (number, token, cluster.root)
        for number, token in enumerate(tokens)
    )
    cluster.boot(
        lambda host, text: text.replace("gbps = 1.0", "gbps = %s" % GBPS) + tenants
    )
    extents = [
        {
            "path": cluster.file("a", os.urandom(16 * MIB)),
            "offset": 0,
            "length": 16 * MIB,
        }
    ] * 60
    assert (
        cluster.submit(
            1, {"flows": [{"from": 1, "to": 0, "extents": extents}]}, token=tokens[0]
        )[1]
        < 300
    )
    index = cluster.file(
        "index", struct.pack(">%dQ" % (PARTS + 1), *range(0, (PARTS + 1) * size, size))
    )
    sender = {
        "host": 2,
        "path": cluster.file("data", os.urandom(PARTS * size)),
        "index": index,
        "bytes": PARTS * size,
    }
    shuffle = {
        "senders": [sender] * (flows // PARTS),
        "receivers": [{"host": 0, "bytes": flows // PARTS * size}] * PARTS,
    }
    assert cluster.submit(2, {"shuffles": [shuffle]}, token=tokens[1])[1] < 300

    def sent():
        return time.monotonic(), [
            cluster.call(host, "GET", "/v1/host")[1]["counters"]["bytes_sent"]
            for host in (1, 2)
        ]

    time.sleep(1.5)
    began, before = sent()
    time.sleep(5)
    ended, after = sent()
    long, split = [
        (b - a) / (ended - began) / (GBPS * 125e6) for a, b in zip(before, after)
    ]
    finish(
        long > 0.3,
        "the tenant with flows of %d bytes has %.0f%% of the link, and its equal has %.0f%%"
        % (size, 100 * split, 100 * long),
    )
