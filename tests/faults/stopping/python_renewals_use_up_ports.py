#!/usr/bin/env python3
"""A reader may stall for as long as it likes. Python's hold over TCP must not make calls that each keep a port for a minute, which
locks every client on the machine out, nor count as errors. One coflow has a lease and one has none."""

import os
import re
import socket
import sys
import time
from contextlib import suppress

from rig import MIB, Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow, FlowRange, RefusedError

TOKEN = "t" * 16
calls = []
sys.addaudithook(lambda event, _: event == "socket.connect" and calls.append(event))


def configure(host, text):
    if host == 1:
        text = text.replace("[api]", f'[api]\nlisten = "127.0.0.1:{PORT}"')
    return text + f'\n[[tenants]]\nname = "t"\ntoken = "{TOKEN}"\n'


def kept_ports():
    with open("/proc/net/tcp") as table:
        rows = [row.split() for row in table]
    return sum(row[2].endswith(f":{PORT:04X}") and row[3] == "06" for row in rows)


def errors():
    with socket.socket(socket.AF_UNIX) as daemon:
        daemon.connect(c.home(1) + "/api.sock")
        daemon.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        text = daemon.makefile().read()
    assert "tagflow_call_errors" in text, text
    return sum(map(float, re.findall(r"(?m)^tagflow_call_errors_total.* (\S+)$", text)))


with Cluster(2) as c:
    with socket.create_server(("127.0.0.1", 0)) as free:
        PORT = free.getsockname()[1]
    c.boot(configure)
    client, data = Client(f"http://127.0.0.1:{PORT}", token=TOKEN), os.urandom(2 * MIB)
    path, reads = c.file("a", data), []
    for lease in (None, 600_000):
        coflow = client.new_id()
        client.submit(coflow, [Flow(0, 1, path)] * 2, lease_ms=lease)
        client.wait(coflow)
        many = client.read_many(coflow, FlowRange(0, 2))
        reads.append(many if lease else client.stream(coflow, 0))
    # The counter appears with its first error.
    with suppress(RefusedError):
        client.status(client.new_id())
    refused = errors()
    firsts = [next(read) for read in reads]
    ports, before = kept_ports(), len(calls)
    time.sleep(4)
    made = len(calls) - before
    ports, refused = kept_ports() - ports, errors() - refused
    assert [a + b"".join(b) for a, b in zip(firsts, reads)] == [data, data * 2]
finish(
    ports < 10 and made < 10 and not refused,
    f"4 s of stalling made {made} calls, kept {ports} ports, and counted as {refused} errors",
)
