#!/usr/bin/env python3
"""docs/copies.md: a read with `anywhere` works on a host that lacks room for all its flows at once.

A complete shuffle has 100 senders, 5 receivers and flows of 300 kB. Host 5 has room for about 65 of the 500, and reads all five
partitions several times. Each read must end, and few flows may be fetched only to make way again.
With --control the same flows are read whole, through `POST .../read`.
"""

import os
import re
import struct
import time

from addressed import Site
from pool import until
from rig import MIB, finish, new_id
from rigs.copies import CONTROL

SENDERS, SIZE, READS, PATIENCE = 100, 300_000, 8, 60


def little_room(host, text):
    text = re.sub(r"(?m)^max_bytes = .*\n", "", text)
    cap = f"\nmax_bytes = {20 * MIB}" * (host == 5)
    return text.replace("[storage]", "[storage]" + cap)


def read():
    if CONTROL:
        path, ask = "/read", {"flows": [{"index": 0, "count": 5 * SENDERS}]}
    else:
        path, ask = "/partitions", {"first": 0, "end": 5}
    body = c.call(5, "POST", url + path, ask | {"anywhere": True}, timeout=PATIENCE)[1]
    if isinstance(body, dict):
        return body["code"]
    return "ok" if len(body) >= 5 * SENDERS * SIZE else body[-200:]


with Site(6) as c:
    c.found(edit=little_room)
    assert c.settled()
    files = {
        "path": c.file("data", os.urandom(5 * SIZE)),
        "index": c.file("index", struct.pack(">6Q", *range(0, 6 * SIZE, SIZE))),
    }
    shuffle = {
        "senders": [{"host": n % 4} | files for n in range(SENDERS)],
        "receivers": [{"host": n} for n in range(5)],
        "partitions": [0, 1, 2, 3, 4, 5],
    }
    url = "/v1/coflows/" + new_id()
    assert c.call(0, "PUT", url, {"shuffles": [shuffle]})[0] == 200
    assert c.outcome(0, url, 30) == "complete"
    for number in range(1, READS + 1):
        assert until(lambda: c.info(5)["stored_bytes"] < MIB, 30)
        began, outcome = time.time(), read()
        if outcome != "ok":
            break
    fetched = c.info(5)["counters"]["bytes_received"] / (number * 5 * SENDERS * SIZE)
finish(
    outcome == "ok" and fetched < 1.4,
    f"read {number} gave {outcome} in {time.time() - began:.0f} s, and each byte came {fetched:.2f} times",
)
