#!/usr/bin/env python3
""" "A source whose bytes change ... fails the coflow with `source_changed` if any receiver has old bytes."

An open coflow has one file as batch 0, for host 1. Once that is saved the file is rewritten. It is then added as batch 1, for
host 2, and the coflow is sealed. It must fail, or give both receivers the same version. There is no fault.
With --control the file is rewritten with the same bytes."""

import sys
import time

from rig import Cluster, finish

OLD, NEW = b"o" * 100_000, (b"o" if "--control" in sys.argv else b"n") * 100_000

with Cluster(6) as c:
    c.boot()
    time.sleep(1.5)
    path = c.file("map.data", OLD)
    url, status, body = c.submit(0, {"open": True})
    assert (
        c.call(
            0,
            "PUT",
            url + "/batches/0",
            {"flows": [{"from": 0, "to": 1, "path": path}]},
        )[0]
        == 200
    )
    while c.call(0, "GET", url)[1]["flows_saved"] < 1:
        time.sleep(0.1)
    time.sleep(0.5)
    c.file("map.data", NEW)
    c.call(
        0, "PUT", url + "/batches/1", {"flows": [{"from": 0, "to": 2, "path": path}]}
    )
    time.sleep(2)
    c.call(0, "POST", url + "/seal")
    end = c.outcome(0, url, 20)
    got = [
        c.call(1 + batch, "GET", "%s/flows/%d/0" % (url, batch))[1] for batch in (0, 1)
    ]
names = [
    "the bytes now in the file"
    if data == NEW
    else "the old bytes"
    if data == OLD
    else data["code"]
    for data in got
]
finish(
    end == "source_changed" or got == [NEW, NEW],
    "the coflow is %s: host 1 has %s, and host 2 has %s" % (end, *names),
)
