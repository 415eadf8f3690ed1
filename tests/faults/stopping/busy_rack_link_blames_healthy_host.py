#!/usr/bin/env python3
# Needs a quiet machine
"""A host that only has more to move, or whose peers are busy with other coflows, is not reported slow. 4:1 racks are normal.

Three hosts of one rack send a stage of low priority to host 4, in another rack. Their neighbour then sends to a third rack, and goes first
on their rack's link. Every host is healthy, yet the owner is told to go on without host 4, whose own rack is idle.
`--control` keeps the second stage inside the third rack."""

import os
import subprocess
import sys
import tempfile
import time

from rig import BINARY, MIB, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow

ENV = dict(os.environ, TAGFLOW_CLUSTER="busy-rack-%s" % os.urandom(4).hex())
SIZE = 200 * MIB


def cluster(*words):
    return subprocess.run(
        [BINARY, "cluster", *words], env=ENV, check=True, capture_output=True, text=True
    ).stdout.strip()


with tempfile.TemporaryDirectory() as root:
    path = os.path.realpath(root) + "/data"
    with open(path, "wb") as out:
        out.truncate(SIZE)
    cluster(
        "start",
        "--hosts",
        "12",
        "--rack-hosts",
        "4",
        "--link-gbps",
        "0.1",
        "--root",
        os.path.dirname(path),
    )
    try:
        client = Client(cluster("socket", "10"))
        troubles = []
        for _ in range(4):
            stage, other = client.new_id(), client.new_id()
            client.submit(
                stage,
                [Flow(host, 4, path, bytes=SIZE) for host in (1, 2, 3)],
                priority=-1,
            )
            time.sleep(1)
            client.submit(
                other, [Flow(9 if "--control" in sys.argv else 0, 8, path, bytes=SIZE)]
            )
            try:
                troubles = list(client.watch(stage, timeout=10).troubles)
                break
            except TimeoutError:
                client.release(stage)
                client.release(other)
    finally:
        cluster("stop")
finish(not troubles, "with every host healthy, the stage's troubles are %s" % troubles)
