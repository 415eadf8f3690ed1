#!/usr/bin/env python3
"""A host dies with a piece and its map's files. Every reader has had every piece, so a StreamingExchange must finish."""

from tagflow import Client, StreamingExchange, TagflowError

from rig import Cluster, finish

with Cluster(5) as c:
    c.boot()
    at = [Client(c.home(host) + "/api.sock") for host in range(5)]
    shuffle = StreamingExchange(4, 3, hosts=[1, 2, 3], client=at[0])
    streams = [shuffle.stream(p, timeout=100) for p in range(3)]
    for number, host in enumerate([3, 1, 2, 1]):
        pieces = [bytes([16 * number + p]) * 1000 for p in range(3)]
        shuffle.via(at[host]).write(number, pieces)
        assert [next(it) for it in streams] == [(number, it) for it in pieces]
        if number == 0:
            c.kill(3)
    try:
        end = shuffle.finish(timeout=100).state
    except (TagflowError, TimeoutError) as error:
        end = repr(error)
finish(end == "complete", f"finish gives {end}")
