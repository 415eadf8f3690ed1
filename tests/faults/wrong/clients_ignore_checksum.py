#!/usr/bin/env python3
"""P1: a read gives one whole version of the source, or an error.

A flow is read over the TCP API, through a relay that flips one bit of each answer's body, as a faulty card or proxy does past TCP's checksum.
The answer carries the flow's CRC-32C and digest. `tagflow read`, and Python's `read` and `read_many`, must give the right bytes or fail.
`--control` flips nothing.
"""

import contextlib
import os
import socket
import subprocess
import sys
import threading

from rig import BINARY, MIB, Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, FlowRange, TagflowError

TOKEN, DATA = "t" * 16, os.urandom(MIB)
SPOT = DATA[500_000:500_008]
DAMAGED = SPOT if "--control" in sys.argv else bytes([SPOT[0] ^ 4]) + SPOT[1:]


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(MIB):
            sink.sendall(data.replace(SPOT, DAMAGED))
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        pair = front.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in pair, pair[::-1]:
            threading.Thread(target=pump, args=ends, daemon=True).start()


def configure(host, text):
    text = (
        text.replace("[api]", '[api]\nlisten = "127.0.0.1:%d"' % port)
        if host == 1
        else text
    )
    return text + '\n[[tenants]]\nname = "t"\ntoken = "%s"\nroots = ["%s"]\n' % (
        TOKEN,
        c.root,
    )


def by_command():
    subprocess.run(
        [
            BINARY,
            "read",
            coflow,
            "0",
            "-o",
            c.dir + "/copy",
            "--socket",
            address,
            "--token",
            TOKEN,
        ],
        check=True,
        capture_output=True,
    )
    return open(c.dir + "/copy", "rb").read()


def judged(read):
    try:
        return "right" if read() == DATA else "wrong bytes and no error"
    except (TagflowError, subprocess.CalledProcessError):
        return "an error"


front = socket.create_server(("127.0.0.1", 0))
with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]
address = "http://127.0.0.1:%d" % front.getsockname()[1]
with Cluster(4) as c:
    c.boot(configure)
    threading.Thread(target=serve, daemon=True).start()
    url, _, _ = c.submit(
        2, {"flows": [{"from": 0, "to": 1, "path": c.file("a", DATA)}]}, token=TOKEN
    )
    assert c.outcome(2, url, 20, token=TOKEN) == "complete"
    coflow, client = url.split("/")[-1], Client(address, token=TOKEN, patience=2)
    ends = {
        "the command": judged(by_command),
        "read": judged(lambda: client.read(coflow, 0)),
        "read_many": judged(lambda: next(client.read_many(coflow, FlowRange(0)))),
    }
allowed = {"right"} if "--control" in sys.argv else {"right", "an error"}
finish(
    set(ends.values()) <= allowed, "; ".join("%s: %s" % pair for pair in ends.items())
)
