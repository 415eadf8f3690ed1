#!/usr/bin/env python3
"""A read renews the lease for as long as it lasts. No fault.

A TCP client has a flow of 32 KiB in its socket, and takes 6 s to get round to it, under a lease of 2 s. The next flow must still be there. Once
the client has had its bytes the lease must run out, though it keeps its connection for another call. With --control it reads at once."""

import http.client
import socket
import sys
import time

from rig import Cluster, bind_below_ephemeral, finish

DATA, TOKEN = b"d" * 32_768, "t" * 16
with socket.socket() as probe:
    bind_below_ephemeral(probe)
    address = "%s:%d" % probe.getsockname()


def configure(host, text):
    if host == 1:
        text = text.replace("[api]", '[api]\nlisten = "%s"' % address)
    return text + '\n[[tenants]]\nname = "t"\ntoken = "%s"\nroots = ["%s"]\n' % (
        TOKEN,
        c.root,
    )


def read(index, pause):
    link.request(
        "GET",
        "%s/flows/0/%d" % (url, index),
        headers={"Authorization": "Bearer " + TOKEN},
    )
    answer = link.getresponse()
    time.sleep(pause)
    return answer.read()


with Cluster(3) as c:
    c.boot(configure)
    flow, link = (
        {"from": 0, "to": 1, "path": c.file("a", DATA)},
        http.client.HTTPConnection(address),
    )
    url, status, body = c.submit(
        0, {"flows": [flow, flow], "lease_ms": 2000}, token=TOKEN
    )
    assert status == 200, body
    assert read(0, 0 if "--control" in sys.argv else 6) == DATA
    second, until = read(1, 0), time.time() + 20
    # An operator's list renews no lease.
    while (held := c.call(1, "GET", "/v1/coflows")[1]) and time.time() < until:
        time.sleep(0.2)
finish(
    second == DATA and not held,
    "the next flow gives %s, and then the coflow is %s"
    % ("its bytes" if second == DATA else second, "still held" if held else "released"),
)
