#!/usr/bin/env python3
"""An idle TCP connection is closed after 30 s, unless it holds a lease. No fault.

Pooled connections each make one read before the verdict, and stay open. One coflow then completes, and another is also released. The receiver must
let go of all those sockets. With --control the reads follow the verdicts."""

import http.client
import os
import socket
import sys
import time

from rig import Cluster, bind_below_ephemeral, finish

TOKEN, EACH = "t" * 16, 50
with socket.socket() as probe:
    bind_below_ephemeral(probe)
    address = "%s:%d" % probe.getsockname()


def configure(host, text):
    if host == 1:
        text = text.replace("[api]", '[api]\nlisten = "%s"' % address)
    return (
        text + f'\n[[tenants]]\nname = "t"\ntoken = "{TOKEN}"\nroots = ["{c.root}"]\n'
    )


def call(method, url, body=None):
    status, answer = c.call(0, method, url, body, token=TOKEN)
    assert status == 200, answer
    return answer


with Cluster(3) as c:
    c.boot(configure)
    descriptors = lambda: len(os.listdir(f"/proc/{c.daemons[1].pid}/fd"))
    before, pool = descriptors(), []
    for releases in (False, True):
        url = c.submit(0, {"open": True}, token=TOKEN)[0]
        flow = {"from": 0, "to": 1, "path": c.file("a", b"data")}
        call("PUT", url + "/batches/0", {"flows": [flow]})
        if "--control" in sys.argv:
            call("POST", url + "/seal?wait_ms=20000")
        for _ in range(EACH):
            pool.append(http.client.HTTPConnection(address, timeout=30))
            pool[-1].request(
                "GET", url + "/flows/0/0", headers={"Authorization": "Bearer " + TOKEN}
            )
            assert pool[-1].getresponse().read() == b"data"
        assert call("POST", url + "/seal?wait_ms=20000")["state"] == "complete"
        if releases:
            call("DELETE", url)
    give_up = time.monotonic() + 60
    while (left := descriptors() - before) > EACH / 2 and time.monotonic() < give_up:
        time.sleep(0.5)
finish(
    left <= EACH / 2,
    f"the receiver has {left} more descriptors, after {len(pool)} connections",
)
