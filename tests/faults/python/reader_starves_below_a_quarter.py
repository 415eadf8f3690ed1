#!/usr/bin/env python3
"""Small pieces fill a host, and then one of an eighth of its room goes to a spare. The reader there must still get it."""

import os

from tagflow import Client, StreamingExchange, TagflowError

from rig import MIB, Cluster, finish

DATA = os.urandom(6 * MIB)
SIZES = [MIB // 2] * 84 + [6 * MIB]

with Cluster(4) as c:
    c.boot(
        lambda _, it: it.replace("[storage]\n", f"[storage]\nmax_bytes = {48 * MIB}\n")
    )
    at = [Client(c.home(host) + "/api.sock") for host in range(4)]
    shuffle = StreamingExchange(len(SIZES), 2, hosts=[1, 2], client=at[0])
    stream, failure = shuffle.via(at[1]).stream(0, timeout=100), None
    try:
        for number, size in enumerate(SIZES):
            shuffle.write(number, [DATA[:size], b"x"], timeout=60)
            assert next(stream) == (number, DATA[:size])
    except (TagflowError, TimeoutError) as error:
        failure = error
finish(not failure, f"piece {number} gives {failure!r}")
