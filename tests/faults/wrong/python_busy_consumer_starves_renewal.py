#!/usr/bin/env python3
"""A read renews the lease for as long as it lasts, whatever its consumer does meanwhile.

The daemon is restarted under a `stream` and a `read_many` on the socket and over TCP. The consumer then spends 12 s in one call that keeps
the interpreter's lock, as a large `sorted` or `json.loads` does. With `--control` the call gives the lock up."""

import ctypes
import os
import socket
import subprocess
import sys

from rig import BINARY, MIB, Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow, FlowRange, TagflowError

TOKEN, DATA = "t" * 16, os.urandom(16 * MIB)


def configure(host, text):
    if host == 1:
        text = text.replace("[api]", f'[api]\nlisten = "127.0.0.1:{PORT}"')
    return text + f'\n[[tenants]]\nname = "t"\ntoken = "{TOKEN}"\n'


def saved(client):
    coflow = client.new_id()
    client.submit(coflow, [Flow(0, 1, path)] * 2, lease_ms=2000)
    client.wait(coflow)
    return coflow


def rest(first, pieces, expected):
    try:
        return first + b"".join(pieces) == expected
    except TagflowError as error:
        return str(error)


with Cluster(4) as c:
    with socket.create_server(("127.0.0.1", 0)) as free:
        PORT = free.getsockname()[1]
    c.boot(configure)
    path, reads = c.file("a", DATA), []
    for client in (
        Client(c.home(1) + "/api.sock"),
        Client(f"http://127.0.0.1:{PORT}", token=TOKEN),
    ):
        stream = client.stream(saved(client), 0)
        reads.append((next(stream), stream, DATA))
        many = client.read_many(saved(client), FlowRange(0, 2))
        reads.append((next(many), many, 2 * DATA))
    c.kill(1)
    # It starts once the consumer is busy, so that no thread can reach it first.
    words = [BINARY, "daemon", "--config", c.home(1) + "/tagflow.toml"]
    c.daemons[1] = subprocess.Popen(
        ["sh", "-c", 'sleep 0.3; exec "$@"', "sh", *words], stderr=subprocess.DEVNULL
    )
    (ctypes.CDLL if "--control" in sys.argv else ctypes.PyDLL)(None).sleep(12)
    ends = [rest(*read) for read in reads]
finish(all(end is True for end in ends), f"after 12 s of work the reads gave {ends}")
