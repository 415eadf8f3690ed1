#!/usr/bin/env python3
"""`tagflow read --partitions` writes damaged bytes and exits with 0, if it resumes inside the damaged frame.

Promise (I24, docs/api.md): "The command and the Rust client check every flow ... and all give an error in place of a
damaged flow's last bytes", across resumes too.

Steps: a partition is read over TCP, through a relay that flips one bit of the first answer, and later cuts that answer.
Expected: the right bytes or an error, as a read of the flow gives under the same fault.
Came: status 0, and a file with the flipped bit.

--control flips the bit, and does not cut.
"""

import contextlib
import os
import socket
import struct
import subprocess
import sys
import threading

from rig import BINARY, MIB, Cluster, finish

TOKEN, DATA, CUT = "t" * 16, os.urandom(MIB), "--control" not in sys.argv
armed = threading.Event()


def pump(source, sink):
    seen, is_faulty = 0, False
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            seen += len(data)
            if seen > 200_000 and armed.is_set():
                at = len(data) // 2
                if data[at : at + 16] in DATA:
                    armed.clear()
                    is_faulty = True
                    data = data[:at] + bytes([data[at] ^ 4]) + data[at + 1 :]
            sink.sendall(data)
            if CUT and is_faulty and seen > 700_000:
                break
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        pair = front.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in pair, pair[::-1]:
            threading.Thread(target=pump, args=ends, daemon=True).start()


def configure(host, text):
    if host == 1:
        text = text.replace("[api]", f'[api]\nlisten = "127.0.0.1:{port}"')
    return (
        text + f'\n[[tenants]]\nname = "t"\ntoken = "{TOKEN}"\nroots = ["{c.root}"]\n'
    )


def read(*words):
    armed.set()
    command = [BINARY, "read", url.split("/")[-1], *words, "-o", c.dir + "/copy"]
    command += ["--socket", address, "--token", TOKEN]
    status = subprocess.run(
        command, check=False, capture_output=True, timeout=60
    ).returncode
    assert not armed.is_set(), "the relay has flipped nothing"
    if status:
        return "an error"
    right = open(c.dir + "/copy", "rb").read().endswith(DATA)
    return "the right bytes" if right else "wrong bytes and status 0"


front = socket.create_server(("127.0.0.1", 0))
with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]
address = "http://127.0.0.1:%d" % front.getsockname()[1]
with Cluster(3) as c:
    c.boot(configure)
    threading.Thread(target=serve, daemon=True).start()
    index = c.file("index", struct.pack(">2Q", 0, len(DATA)))
    senders = [{"host": 0, "path": c.file("data", DATA), "index": index}]
    shuffle = {"senders": senders, "receivers": [{"host": 1}], "partitions": [0, 1]}
    url, _, _ = c.submit(0, {"shuffles": [shuffle]}, token=TOKEN)
    assert c.outcome(0, url, 20, token=TOKEN) == "complete"
    flow, partition = read("0"), read("--partitions", "0")
finish(
    "wrong" not in flow + partition,
    f"a read of the flow gives {flow}, and one of its partition {partition}",
)
