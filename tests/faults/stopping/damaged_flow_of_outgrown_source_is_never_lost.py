#!/usr/bin/env python3
# Mechanism: the store's files
"""A flow whose copy is damaged and whose source has changed gives `data_lost`. Here the source, of two flows, is rewritten with
more than the tenant's quota (with `--control`, with as much as before). Reads must not stay `unavailable`, and must succeed
once the source is put right."""

import glob
import pathlib
import struct
import sys
import time

from rig import MIB, Cluster, finish


def write(byte, length):
    index = c.file("index", struct.pack(">3Q", 0, length, 2 * length))
    return {"host": 0, "path": c.file("data", byte * 2 * length), "index": index}


def comes(wanted):
    answer, until = None, time.time() + 30
    while answer != wanted and time.time() < until:
        time.sleep(0.5)
        body = c.call(1, "GET", url + "/flows/0/0")[1]
        answer = body.get("code") if isinstance(body, dict) else body
    return answer == wanted


with Cluster(6) as c:
    c.boot(
        lambda host, text: text.replace(
            "[limits]", "[limits]\ntenant_bytes = %d" % (10 * MIB)
        )
    )
    shuffle = {"senders": [write(b"a", MIB)], "receivers": [{"host": 1}] * 2}
    url, status, body = c.submit(2, {"shuffles": [shuffle]})
    assert status == 200, body
    assert c.outcome(2, url, 30) == "complete"
    c.kill(1)
    for segment in map(pathlib.Path, glob.glob(c.home(1) + "/data/segment-[0-9]*")):
        with segment.open("r+b") as file:
            file.write(segment.read_bytes().replace(b"a" * 4096, b"a" * 4095 + b"z"))
    write(b"c", MIB if "--control" in sys.argv else 11 * MIB)
    c.start(1)
    is_lost = comes("data_lost")
    write(b"a", MIB)
    is_mended = comes(b"a" * MIB)
finish(is_lost and is_mended, "reported lost: %s; read: %s" % (is_lost, is_mended))
