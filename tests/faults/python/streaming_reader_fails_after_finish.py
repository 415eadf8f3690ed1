#!/usr/bin/env python3
"""A finished StreamingExchange loses a host that ran no map. All maps' files are there, so its partition must be read."""

from tagflow import Client, StreamingExchange, TagflowError

from rig import Cluster, finish


def piece(number, partition):
    return bytes([16 * number + partition]) * 1000


with Cluster(5) as c:
    c.boot()
    client = Client(c.home(0) + "/api.sock")
    shuffle = StreamingExchange(4, 3, hosts=[1, 2, 3], client=client)
    shuffle.run(lambda number: [piece(number, p) for p in range(3)])
    c.kill(3)
    try:
        got = dict(shuffle.stream(2, timeout=100))
    except (TagflowError, TimeoutError) as error:
        got = error
finish(got == {n: piece(n, 2) for n in range(4)}, f"the read gives {got!r:.400}")
