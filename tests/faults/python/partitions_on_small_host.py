#!/usr/bin/env python3
"""A host with 24 MiB reads one partition of flows that take 40 MiB. Later flows come first, and make way.

It hung when it needed the indexes of several such flows before it would pass any on.
"""

import itertools
import random
import struct

from tagflow import Client

from rig import MIB, Cluster, finish


def settings(host, text):
    limited = text.replace("[storage]\n", f"[storage]\nmax_bytes = {24 * MIB}\n")
    return limited if host == 3 else text


def sender(number, pieces):
    offsets = itertools.accumulate(map(len, pieces), initial=0)
    return {
        "host": 0,
        "final": True,
        "path": c.file(f"{number}.data", b"".join(pieces)),
        "index": c.file(f"{number}.index", struct.pack(">9Q", *offsets)),
    }


draw = random.Random(1)
sizes = [[draw.choice([0, 150_000, 300_000]) for _ in range(8)] for _ in range(69)]
maps = [[draw.randbytes(size) for size in row] for row in sizes]
with Cluster(4) as c:
    c.boot(settings)
    shuffle = {
        "senders": list(itertools.starmap(sender, enumerate(maps))),
        "receivers": [{"host": 1}, {"host": 2}],
        "partitions": [0, 4, 8],
    }
    url, _, body = c.submit(0, {"shuffles": [shuffle]})
    assert c.outcome(0, url, 60) == "complete", body
    client, coflow = Client(c.home(3) + "/api.sock"), url.split("/")[-1]
    try:
        reads = [
            list(client.read_partitions(coflow, 1, 2, anywhere=True, timeout=60))
            for _ in range(3)
        ]
    except TimeoutError as error:
        finish(False, repr(error))
finish(reads == [[it[1] for it in maps]] * 3, "the reads have ended")
