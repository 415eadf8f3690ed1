#!/usr/bin/env python3
"""The Python client's calls and reads resume by themselves when a connection breaks, and raise only the package's errors.

A proxy breaks the first connection of each call after the answer's first line. `--control` breaks it before the answer's last byte."""

import socket
import sys
import threading

from rig import Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client

listener = socket.socket(socket.AF_UNIX)
with Cluster(3) as c:
    c.boot()
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"rows")}]}
    )
    assert c.outcome(0, url, 10) == "complete"
    listener.bind(c.dir + "/proxy")
    listener.listen()
    breaks = []

    def serve():
        while True:
            with listener.accept()[0] as near, socket.socket(socket.AF_UNIX) as far:
                far.connect(c.home(1) + "/api.sock")
                far.sendall(
                    near.recv(1 << 16).replace(b"\r\n", b"\r\nConnection: close\r\n", 1)
                )
                answer = far.makefile("rb").read()
                end = (
                    None
                    if not breaks or not breaks.pop()
                    else -1
                    if "--control" in sys.argv
                    else answer.index(b"\n") + 1
                )
                near.sendall(answer[:end])

    threading.Thread(target=serve, daemon=True).start()
    client, coflow, ends = Client(c.dir + "/proxy"), url.split("/")[-1], []
    for call in (lambda: client.read(coflow, 0), lambda: client.wait(coflow).state):
        breaks.append(True)
        try:
            ends.append(call())
        except Exception as error:
            ends.append(type(error).__name__)
finish(ends == [b"rows", "complete"], "`read` and `wait` gave %s" % ends)
