#!/usr/bin/env python3
"""A stand-in's shorter bytes replace saved flows, and the coflow completes below its receivers' declared sizes.

The stand-in's files keep their names, so the declared sizes still bind. With --control the first sender dies before it sends."""

import os
import struct
import sys
import time

import rig

control = "--control" in sys.argv
index = lambda *offsets: struct.pack(">%dQ" % len(offsets), *offsets)
with rig.Cluster(6) as c:
    c.boot()
    data = c.file("map.data", os.urandom(200_000))
    names = c.root + "/map.index"
    if not control:
        c.file("map.index", index(0, 100_000, 200_000))
    url, status, body = c.submit(0, {"open": True})
    assert status == 200, body
    status, body = c.call(
        0,
        "PUT",
        url + "/batches/0",
        {
            "shuffles": [
                {
                    "senders": [
                        {"host": 3, "path": data, "index": names, "late": control}
                    ],
                    "receivers": [
                        {"host": 1, "bytes": 100_000},
                        {"host": 2, "bytes": 100_000},
                    ],
                }
            ]
        },
    )
    assert status == 200, body
    while not control and c.call(0, "GET", url)[1]["flows_saved"] < 2:
        time.sleep(0.05)
    c.kill(3)
    # All hosts share one root here. With host 3 dead, this is the stand-in's own file: an index of zeros.
    os.rename(c.file("new", index(0, 0, 0)), names)
    status, body = c.call(
        0, "PUT", url + "/reroutes/0", {"senders": [{"from": 3, "to": 4}]}
    )
    assert status == 200 or body["code"] == "source_changed", body
    c.call(0, "POST", url + "/seal")
    outcome = c.outcome(0, url, 20)
    sizes = []
    if outcome == "complete":
        reads = [c.call(1 + flow, "GET", url + "/flows/0/%d" % flow) for flow in (0, 1)]
        sizes = [len(got) for status, got in reads if status == 200]
    rig.finish(
        outcome == "source_changed",
        "each receiver declares 100000 bytes; the coflow is %s, and reads give %s bytes"
        % (outcome, sizes),
    )
