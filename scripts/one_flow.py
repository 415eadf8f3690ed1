#!/usr/bin/env python3
"""Times one flow between two machines, in turn with one TCP connection.

Both machines run daemons that save into memory. The receiver's also runs `one_flow.py receive`, and
the sender's then runs `one_flow.py send`. journal/two-machines.md has the figures.
"""

import argparse
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

SAVED = b"."


def receive(args: argparse.Namespace) -> None:
    """Saves each connection's bytes, says so, and drops them."""
    buffer = memoryview(bytearray(1 << 20))
    with socket.create_server((args.address, args.port)) as server:
        while True:
            peer, _ = server.accept()
            with peer, tempfile.TemporaryFile(dir=args.dir, buffering=0) as file:
                while length := peer.recv_into(buffer):
                    file.write(buffer[:length])
                os.fsync(file.fileno())
                peer.sendall(SAVED)


def by_tcp(args: argparse.Namespace) -> float:
    with socket.socket() as peer, args.file.open("rb") as file:
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, args.mtu - 40)
        peer.connect((args.address, args.port))
        start = time.monotonic()
        peer.sendfile(file)
        peer.shutdown(socket.SHUT_WR)
        if peer.recv(1) != SAVED:
            raise SystemExit("the receiver did not save the TCP flow")
        return time.monotonic() - start


def by_tagflow(args: argparse.Namespace, api: str) -> float:
    def call(*words: str) -> str:
        environment = os.environ | {"TAGFLOW_SOCKET": api}
        command = [args.program, *words]
        return subprocess.check_output(command, env=environment, text=True).strip()

    coflow = call("new-id")
    start = time.monotonic()
    call("submit", "--id", coflow, "--flow", f"{args.hosts}:{args.file}", "--wait")
    took = time.monotonic() - start
    call("release", coflow)
    return took


def send(args: argparse.Namespace) -> None:
    systems: dict[str, Callable[[], float]] = {"cubic": partial(by_tcp, args)}
    systems |= {api: partial(by_tagflow, args, api) for api in args.socket}
    gigabits = args.file.stat().st_size * 8e-9
    # The first turn warms the memory.
    turns = [
        [gigabits / run() for run in systems.values()] for _ in range(args.runs + 1)
    ]
    cubic = statistics.median(turn[0] for turn in turns[1:])
    for name, rates in zip(systems, zip(*turns[1:])):
        median = statistics.median(rates)
        spread = f"{min(rates):.2f} to {max(rates):.2f}"
        print(f"{name}: {median:.2f} Gbps ({spread}), {median / cubic:.2f} of cubic's")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7399, help="of the TCP receiver")
    roles = parser.add_subparsers(required=True)
    receiver, sender = roles.add_parser("receive"), roles.add_parser("send")
    for parser_of_role, role in (receiver, receive), (sender, send):
        parser_of_role.add_argument("address", help="the receiver's")
        parser_of_role.set_defaults(role=role)
    receiver.add_argument("--dir", default="/dev/shm", help="where TCP saves")
    sender.add_argument("file", type=Path, help="to send, under the daemon's roots")
    sender.add_argument("socket", nargs="+", help="the API of each daemon to time")
    sender.add_argument("--hosts", default="0:1", help="the flow's, as FROM:TO")
    sender.add_argument("--mtu", type=int, default=9000, help="for TCP's segments")
    sender.add_argument("--runs", type=int, default=7)
    sender.add_argument("--program", default="tagflow", help="the binary to run")
    args = parser.parse_args()
    args.role(args)


if __name__ == "__main__":
    main()
