#!/usr/bin/env python3
"""Saved bytes go only when their owner asked for that. A flow is saved, its source is deleted, and its live receiver is
rerouted. Whatever that call answers, some host must still serve the flow. With `--control` the source stays."""

import os
import sys
import time

from rig import MIB, Cluster, finish

DATA = os.urandom(MIB)
with Cluster(7) as c:
    c.boot()
    url, source = (
        "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"],
        c.file("map", DATA),
    )
    assert c.call(0, "PUT", url, {"open": True})[0] == 200
    assert (
        c.call(
            0,
            "PUT",
            url + "/batches/0",
            {"flows": [{"from": 1, "to": 2, "path": source}]},
        )[0]
        == 200
    )
    assert c.call(2, "GET", url + "/flows/0/0") == (200, DATA)
    if "--control" not in sys.argv:
        os.unlink(source)
    c.call(
        0,
        "PUT",
        url + "/reroutes/0?wait_ms=3000",
        {"receivers": [{"from": 2, "to": 3}]},
    )
    time.sleep(2)
    answers = [c.call(host, "GET", url + "/flows/0/0")[1] for host in (2, 3)]
finish(
    DATA in answers,
    "the old and the new receiver give %s"
    % ["the bytes" if a == DATA else a["code"] for a in answers],
)
