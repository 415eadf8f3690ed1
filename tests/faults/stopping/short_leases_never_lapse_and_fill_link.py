#!/usr/bin/env python3
"""A coflow whose owner is gone is released when its lease ends. The control bytes' share of the link is printed, not checked.

No fault in the cluster. An owner waits for 5,000 coflows with a lease of 2 s, whose sources are late, and dies. All must be
released within 30 s. `--control` has 200. `--coflows N`, `--lease MS` and `--gbps G` change the case.
"""

import json
import resource
import selectors
import socket
import sys
import time

from rig import Cluster, finish, new_id

option = lambda name, default: (
    sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default
)
count = 200 if "--control" in sys.argv else int(option("--coflows", 5000))
lease, gbps = int(option("--lease", 2000)), option("--gbps", "0.1")
resource.setrlimit(resource.RLIMIT_NOFILE, (20_000, 20_000))

with Cluster(6) as c:
    c.boot(lambda host, text: text.replace("gbps = 1.0", "gbps = " + gbps))

    def live():
        return c.call(2, "GET", "/v1/host?queue=0")[1]["live_coflows"]

    def control():
        lines = [
            l.split() for l in c.call(0, "GET", "/metrics")[1].decode().splitlines()
        ]
        return sum(float(l[1]) for l in lines if "control" in l[0] and "sent" in l[0])

    flow = {"from": 1, "to": 2, "path": c.root + "/late", "late": True}
    body, waits = json.dumps({"flows": [flow], "lease_ms": lease}), []
    answered = selectors.DefaultSelector()

    def submit(coflow):
        waits.append(socket.socket(socket.AF_UNIX))
        waits[-1].connect(c.home(0) + "/api.sock")
        head = "PUT /v1/coflows/%s?wait_ms=600000 HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n"
        waits[-1].sendall((head % (coflow, len(body)) + body).encode())
        answered.register(waits[-1], selectors.EVENT_READ, coflow)
        time.sleep(0.002)

    for _ in range(count):
        submit(new_id())
    time.sleep(3)
    until = time.monotonic() + 60
    while live() <= 0.9 * count and time.monotonic() < until:
        # A busy machine refuses some, and a client must repeat those.
        for key, _ in answered.select(0):
            answered.unregister(key.fileobj)
            if b'"overloaded"' in key.fileobj.recv(4096):
                key.fileobj.close()
                submit(key.data)
        time.sleep(0.5)
    print("%d calls were repeated" % (len(waits) - count))
    admitted = live()
    assert admitted > 0.9 * count, admitted
    for wait in waits:
        wait.close()
    began, before = time.monotonic(), control()
    while live() and time.monotonic() < began + 30 + lease / 1000:
        time.sleep(0.5)
    took, left = time.monotonic() - began, live()
    share = (control() - before) / took / (float(gbps) * 1.25e6)
    finish(
        left == 0,
        "%.0f s after their owner died, %d of %d coflows with a lease of %d ms are left; control bytes took %.0f%% of the steward's uplink"
        % (took, left, admitted, lease, share),
    )
