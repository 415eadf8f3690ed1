#!/usr/bin/env python3
"""Python's reads resume by themselves across a daemon's restart, and a read renews the lease for as long as it lasts.

A `stream` and a `read_many` of coflows with a lease of 2 s have consumers that take 8 s over their first piece. The daemon
is restarted meanwhile, at once. Both coflows are deleted under their readers. `tagflow read`, stalled alike, keeps its own.
`--control` leaves the restart out."""

import os
import subprocess
import sys
import time

from rig import BINARY, MIB, Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow, FlowRange, TagflowError

with Cluster(4) as c:
    c.boot()
    socket, data = c.home(1) + "/api.sock", os.urandom(8 * MIB)
    client, path = Client(socket), c.file("a", data)

    def saved():
        coflow = client.new_id()
        client.submit(coflow, [Flow(0, 1, path)] * 2, lease_ms=2000)
        client.wait(coflow)
        return coflow

    stream = client.stream(saved(), 0)
    first = next(stream)
    many = client.read_many(saved(), FlowRange(0, 2))
    assert next(many) == data
    command = subprocess.Popen(
        [BINARY, "read", saved(), "0", "--socket", socket], stdout=subprocess.PIPE
    )
    start = command.stdout.read(MIB)
    if "--control" not in sys.argv:
        c.kill(1)
        c.start(1)
    time.sleep(8)

    def rest(begun, pieces):
        try:
            return begun + b"".join(pieces) == data
        except TagflowError as error:
            return str(error)

    ends = {
        "stream": rest(first, stream),
        "read_many": rest(b"", many),
        "tagflow read": rest(start, [command.stdout.read()]),
    }
finish(all(end is True for end in ends.values()), str(ends))
