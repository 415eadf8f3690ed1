#!/usr/bin/env python3
"""Over TCP, `read_many` gives other bytes than were saved, with no error, once a forked child has exited.

Promise (B1, I28, I32): a read gives one whole version or an error. A client "may be pickled or used after a fork", and
"Checksums are compared over TCP".

Steps, with no fault: a complete coflow with `lease_ms` has 20 flows. A loop over `read_many` forks a child for each
flow. The child never touches the client, and ends with `sys.exit(0)`.
Expected: the parent gets the 20 flows.
Came: later flows have the right length, and bytes of earlier ones.

--control does not fork.
"""

import os
import socket
import sys

from rig import Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, FlowRange

TOKEN, FORK = "t" * 16, "--control" not in sys.argv
DATA = [os.urandom(100_000) for _ in range(20)]


def configure(host, text):
    if host == 1:
        text = text.replace("[api]", f'[api]\nlisten = "127.0.0.1:{port}"')
    return (
        text + f'\n[[tenants]]\nname = "t"\ntoken = "{TOKEN}"\nroots = ["{c.root}"]\n'
    )


def application(coflow):
    client, got = Client(f"http://127.0.0.1:{port}", token=TOKEN), []
    for flow in client.read_many(coflow, FlowRange(0, len(DATA))):
        got.append(flow)
        if FORK:
            if not (child := os.fork()):
                sys.exit(0)
            os.waitpid(child, 0)
    return got


with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]
with Cluster(3) as c:
    c.boot(configure)
    flows = [
        {"from": 0, "to": 1, "path": c.file(str(n), it)} for n, it in enumerate(DATA)
    ]
    url, _, _ = c.submit(0, {"flows": flows, "lease_ms": 600_000}, token=TOKEN)
    assert c.outcome(0, url, 20, token=TOKEN) == "complete"
    try:
        got = application(url.split("/")[-1])
    except SystemExit:
        os._exit(0)  # A child must not stop the rig's daemons.
wrong = sum(a != b for a, b in zip(got, DATA))
finish(
    got == DATA, f"{len(got)} flows came with no error, and {wrong} have wrong bytes"
)
