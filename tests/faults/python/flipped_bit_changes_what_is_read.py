#!/usr/bin/env python3
"""docs/api.md: over TCP, the clients and the command give an error in place of a damaged read.

Steps: nine senders have each sent two partitions. They are read over TCP, through a proxy that flips one bit:
of the answer's count of frames, or of the batch, flow or coflow that is asked for.
Expected: the right bytes, or an error, from `Client`, `AsyncClient` and `tagflow read`.
With --control no bit is flipped, and each read must be right.
"""

import asyncio
import os
import re
import socket
import struct
import subprocess
import sys
import threading
from contextlib import suppress

from tagflow import AsyncClient, Client, Receiver, Sender, Shuffle, TagflowError

from rig import BINARY, Cluster, finish

TOKEN = "t" * 16
target = None


def configure(_host, text):
    text = text.replace("[api]", f'[api]\nlisten = "127.0.0.1:{PORT}"')
    return text + f'\n[[tenants]]\nname = "t"\ntoken = "{TOKEN}"\n'


def copy(source, sink):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            if target:
                data = re.sub(target, lambda it: bytes([it[0][0] ^ 1]), data)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def proxy(server):
    while True:
        ends = server.accept()[0], socket.create_connection(("127.0.0.1", PORT))
        for pair in ends, ends[::-1]:
            threading.Thread(target=copy, args=pair, daemon=True).start()


def command(*words):
    env = os.environ | {"TAGFLOW_TOKEN": TOKEN}
    words = [BINARY, "read", coflow, *words, "--socket", url]
    return subprocess.check_output(words, env=env, timeout=60)


async def awaited():
    pieces = AsyncClient(client).read_partitions(coflow, 0, batches=[0], timeout=40)
    return b"".join([it async for it in pieces])


PARTITIONS = {
    "Client": lambda: b"".join(client.read_partitions(coflow, 0, batches=[0])),
    "AsyncClient": lambda: asyncio.run(awaited()),
    "tagflow read": lambda: command("--partitions", "0", "--batches", "0"),
}
FLOW = {
    "Client": lambda: client.read(coflow, 2, timeout=40),
    "tagflow read": lambda: command("2"),
}


def piece(name, number, partition):
    return b"<%s, map %d, partition %d>" % (name, number, partition)


def shuffle(name):
    size = len(piece(name, 0, 0))
    index = c.file(f"index-{name.decode()}", struct.pack(">3Q", 0, size, 2 * size))
    paths = [
        c.file(f"{name.decode()}{n}", piece(name, n, 0) + piece(name, n, 1))
        for n in range(9)
    ]
    senders = [Sender(0, it, index=index) for it in paths]
    return [Shuffle(senders, [Receiver(0)], [0, 2])]


def outcome(read):
    try:
        return read()
    except (TagflowError, subprocess.CalledProcessError):
        return None


with Cluster(1) as c:
    with socket.create_server(("127.0.0.1", 0)) as free:
        PORT = free.getsockname()[1]
    c.boot(configure)
    server = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=proxy, args=[server], daemon=True).start()
    url = f"http://127.0.0.1:{server.getsockname()[1]}"
    client = Client(url, token=TOKEN)
    # The two IDs differ in one bit.
    coflow, twin = map(client.new_id()[:-1].__add__, "01")
    for id, names in (coflow, [b"own", b"other"]), (twin, [b"twin"]):
        client.open(id)
        for batch, name in enumerate(names):
            client.add(id, batch, shuffles=shuffle(name))
        client.seal(id)
        client.wait(id, timeout=60)
    rows, flow = b"".join(piece(b"own", n, 0) for n in range(9)), FLOW["Client"]()
    assert piece(b"own", 2, 0) in flow
    cases = [
        (PARTITIONS, rows, None),
        (FLOW, flow, None),
        (PARTITIONS, rows, rb"(?i)(?<=tagflow-frames: )9"),
        (PARTITIONS, rows, rb"(?<=\[)0(?=])"),
        (PARTITIONS, rows, rb"0(?=/partitions)"),
        (FLOW, flow, rb"(?<=/flows/0/)2"),
        (FLOW, flow, rb"0(?=/flows/|/read)"),
    ]
    wrong = []
    for reads, wanted, target in cases[: 2 if "--control" in sys.argv else None]:
        for name, read in reads.items():
            if (got := outcome(read)) != wanted and (got is not None or not target):
                wrong.append(f"{name} with {target}")
finish(not wrong, "; ".join(wrong) or "each read was right, or gave an error")
