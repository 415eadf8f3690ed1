#!/usr/bin/env python3
"""An error's message has at most 1,024 bytes. A daemon runs within 1 GiB. No client locks others out, or ends the daemon.

A tenant with a small quota sends manifests of 16 MiB that have a long string where the list of flows belongs, and does not read the refusals.
Each quotes the whole string, escaped, and is charged to nobody. `--control` puts the same string where it is not quoted, in the label."""

import socket
import sys
import time

from rig import MIB, Cluster, finish, new_id

TOKEN = "0123456789abcdef0123"
BODY = b'{"%s": "%s"}' % (
    b"label" if "--control" in sys.argv else b"flows",
    b"\x7f" * (16 * MIB),
)
with Cluster(3) as c:
    c.boot(
        lambda host, text: (
            text
            + '\n[[tenants]]\nname = "small"\ntoken = "%s"\nmax_bytes = 1000000\n'
            % TOKEN
        )
    )
    _, refusal = c.call(0, "PUT", "/v1/coflows/" + new_id(), BODY, token=TOKEN)
    held = []
    for _ in range(12):
        held.append(socket.socket(socket.AF_UNIX))
        held[-1].connect(c.home(0) + "/api.sock")
        head = (
            "PUT /v1/coflows/%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            % (new_id(), TOKEN, len(BODY))
        )
        held[-1].sendall(head.encode() + BODY)
        held[-1].recv(1)
    time.sleep(5)
    memory = next(
        int(line.split()[1]) >> 10
        for line in open("/proc/%d/status" % c.daemons[0].pid)
        if line.startswith("VmRSS")
    )
size = len(refusal["message"].encode())
finish(
    size <= 1024 and memory < 1024,
    "the message has %d bytes, and with 12 of them unread the daemon holds %d MiB"
    % (size, memory),
)
