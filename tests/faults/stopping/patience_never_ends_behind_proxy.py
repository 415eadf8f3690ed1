#!/usr/bin/env python3
"""Behind a proxy, Python and the command wait for ever for a daemon that has died.

Calls resume for `patience`, "and then raise `UnreachableError`". A command waits "up to 60 s".
docs/operating.md advises a TLS proxy in front of the TCP API. Such a proxy accepts a connection, tries its daemon for a
few seconds, and then hangs up: HAProxy's default is three retries a second apart. This one tries for 1.5 s.
Set HAPROXY to a binary to use the real one. `--control` has the proxy give up at once. `--command` tests `tagflow wait` (100 s).
CLIENT may name another checkout's clients/python/src.
"""

import contextlib
import os
import socket
import subprocess
import sys
import threading
import time

from rig import BINARY, Cluster, finish

sys.path.insert(0, os.environ.get("CLIENT", "clients/python/src"))
from tagflow import Client, UnreachableError

TOKEN = "t" * 16
TRIES = 0 if "--control" in sys.argv else 3


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def relay(client):
    with client:
        for left in range(TRIES, -1, -1):
            with (
                contextlib.suppress(OSError),
                socket.create_connection(("127.0.0.1", port)) as daemon,
            ):
                threading.Thread(
                    target=pump, args=(client, daemon), daemon=True
                ).start()
                return pump(daemon, client)
            time.sleep(0.5 if left else 0)


def serve():
    while True:
        threading.Thread(target=relay, args=(front.accept()[0],), daemon=True).start()


def configure(host, text):
    text = (
        text.replace("[api]", '[api]\nlisten = "127.0.0.1:%d"' % port)
        if host == 1
        else text
    )
    return text + '\n[[tenants]]\nname = "t"\ntoken = "%s"\n' % TOKEN


def wait():
    if "--command" in sys.argv:
        command = subprocess.Popen(
            [BINARY, "wait", coflow, "--socket", address, "--token", TOKEN],
            stderr=subprocess.DEVNULL,
        )
        cleanup.callback(command.kill)
        return ended.append("exited with %d" % command.wait())
    try:
        Client(address, token=TOKEN, patience=3).wait(coflow)
    except UnreachableError:
        ended.append("raised UnreachableError")


front = socket.create_server(("127.0.0.1", 0))
with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]
address, ended = "http://127.0.0.1:%d" % front.getsockname()[1], []
patience, limit = (60, 100) if "--command" in sys.argv else (3, 20)
with Cluster(4) as c, contextlib.ExitStack() as cleanup:
    c.boot(configure)
    if haproxy := os.environ.get("HAPROXY"):
        text = "global\n maxconn 50\nlisten api\n mode tcp\n bind fd@%d\n timeout connect 5s\n timeout client 1h\n timeout server 1h\n server d 127.0.0.1:%d\n"
        path = c.file("../haproxy.cfg", (text % (front.fileno(), port)).encode())
        cleanup.callback(
            subprocess.Popen(
                [haproxy, "-db", "-f", path], pass_fds=[front.fileno()]
            ).kill
        )
    else:
        threading.Thread(target=serve, daemon=True).start()
    url, status, body = c.submit(0, {"open": True}, token=TOKEN)
    assert status == 200, body
    coflow = url.split("/")[-1]
    waiter = threading.Thread(target=wait, daemon=True)
    waiter.start()
    time.sleep(2)
    assert waiter.is_alive()
    c.kill(1)
    start = time.time()
    waiter.join(limit)
    outcome, took = list(ended), time.time() - start
finish(
    bool(outcome),
    "%.0f s after its daemon died, a wait with a patience of %d s %s"
    % (took, patience, outcome[0] if outcome else "is still waiting"),
)
