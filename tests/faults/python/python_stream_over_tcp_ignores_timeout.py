#!/usr/bin/env python3
# Expected to fail
"""Over TCP, the first item of a `stream` takes as long as the whole flow, whatever its `timeout`.

Promise (clients/python/README.md): `TimeoutError` comes when "the call's `timeout` has passed... An iterator has that
long for each item."

Steps: a flow of 40 MiB has a lease, as every `Exchange` has. It is streamed with `timeout=2` over a link of 4 MB/s.
Expected: each item, or a `TimeoutError`, within about 2 s.
Came: the first item takes over 10 s, since the copy to a file renews the deadline for each MiB.

--control gives the coflow no lease.
"""

import os
import socket
import sys
import threading
import time
from contextlib import suppress

from rig import MIB, Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, Flow

TOKEN = "t" * 16


def configure(_host, text):
    text = text.replace("[api]", f'[api]\nlisten = "127.0.0.1:{PORT}"')
    return text + f'\n[[tenants]]\nname = "t"\ntoken = "{TOKEN}"\n'


def copy(source, sink):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
            time.sleep(len(data) / 4e6)
        sink.shutdown(socket.SHUT_WR)


def slow_link(server):
    while True:
        ends = server.accept()[0], socket.create_connection(("127.0.0.1", PORT))
        for pair in ends, ends[::-1]:
            threading.Thread(target=copy, args=pair, daemon=True).start()


with Cluster(1) as c:
    with socket.create_server(("127.0.0.1", 0)) as free:
        PORT = free.getsockname()[1]
    c.boot(configure)
    server = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=slow_link, args=[server], daemon=True).start()
    client = Client(f"http://127.0.0.1:{server.getsockname()[1]}", token=TOKEN)
    coflow, path = client.new_id(), c.file("data", os.urandom(40 * MIB))
    lease = None if "--control" in sys.argv else 600_000
    client.submit(coflow, [Flow(0, 0, path)], lease_ms=lease)
    client.wait(coflow)
    began = time.time()
    with suppress(TimeoutError):
        next(client.stream(coflow, 0, timeout=2))
    took = time.time() - began
finish(took < 5, f"with a timeout of 2 s, the first item took {took:.1f} s")
