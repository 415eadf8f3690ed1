#!/usr/bin/env python3
"""A TCP client can make read after read on one connection, as it could with 0.3.0. No fault.

A coflow is complete, and has no lease that could delete its flows. A client reads its flow 20 times, and must need one connection, or many reads
a second would use up its ports. The same goes for a read before the verdict, and for one that is refused. With --control it asks for the status instead."""

import http.client
import socket
import sys

from rig import Cluster, bind_below_ephemeral, finish

DATA, TOKEN, CALLS = b"d" * 1024, "t" * 16, 20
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


with Cluster(3) as c:
    c.boot(configure)
    flow = {"from": 0, "to": 1, "path": c.file("a", DATA)}
    url, status, body = c.submit(0, {"flows": [flow]}, token=TOKEN)
    assert status == 200, body
    assert c.outcome(0, url, 20, token=TOKEN) == "complete"
    path = url if "--control" in sys.argv else url + "/flows/0/0"
    early, status, body = c.submit(0, {"open": True}, token=TOKEN)
    assert status == 200, body
    batch = {"flows": [flow]}
    assert c.call(0, "PUT", early + "/batches/0", batch, token=TOKEN)[0] == 200
    calls = [(path, True), (early + "/flows/0/0", True), (url + "/flows/0/9", False)]
    link, connections = http.client.HTTPConnection(address, timeout=30), 0
    for path, exists in calls * CALLS:
        connections += link.sock is None
        link.request("GET", path, headers={"Authorization": "Bearer " + TOKEN})
        answer = link.getresponse()
        assert (answer.status == 200) == exists and answer.read()
finish(connections == 1, "%d calls took %d connections" % (3 * CALLS, connections))
