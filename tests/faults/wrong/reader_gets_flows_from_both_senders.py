#!/usr/bin/env python3
"""A complete coflow has the stand-in's bytes in all of an entry's flows, "and no reader has had some from each".
If a reader has asked for the old ones, the coflow fails with `source_changed`.

One reader takes a map's first partition from host 3, which then dies. Host 4 stands in on both sides, with a map that was run
again and splits its rows otherwise. The reader goes on with the second partition. `--control` moves only the sender, from a
host that received nothing, and there the coflow fails as promised."""

import os
import struct
import sys
import time

from rig import Cluster, finish

CONTROL = "--control" in sys.argv
with Cluster(6) as c:
    c.boot()

    def run_map(name, *parts):
        index = struct.pack(">3Q", 0, len(parts[0]), len(parts[0] + parts[1]))
        return {
            "path": c.file(name + ".data", b"".join(parts)),
            "index": c.file(name + ".index", index),
        }

    lost = 5 if CONTROL else 3
    senders = [
        {"host": lost, **run_map("first", b"ab", b"cd")},
        {"host": 1, "path": c.root + "/slow", "late": True},
    ]
    url, status, _ = c.submit(
        0, {"shuffles": [{"senders": senders, "receivers": [{"host": 3}, {"host": 2}]}]}
    )
    status, first = c.call(3, "GET", url + "/flows/0/0")
    assert (status, first) == (200, b"ab")
    time.sleep(0.5)
    c.kill(lost)
    moves = {
        "senders": [
            {"from": lost, "to": 4, "flow": 0, "source": run_map("again", b"cd", b"ab")}
        ],
        "receivers": [{"from": lost, "to": 4}],
    }
    c.call(0, "PUT", url + "/reroutes/1", moves)
    time.sleep(0.5)
    os.rename(c.file("tmp", b"x"), c.root + "/slow")
    verdict = c.outcome(0, url, 20)
    _, second = c.call(2, "GET", url + "/flows/0/1")
finish(
    verdict != "complete" or sorted(first + second) == sorted(b"abcd"),
    "the coflow is %s, and of the rows abcd its reader has %r and %r"
    % (verdict, first, second),
)
