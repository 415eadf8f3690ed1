#!/usr/bin/env python3
"""A wait renews the lease "for as long as it lasts, at any host".

No fault, and 12 hosts. Another client submits one large manifest at host 6, whose sender is host 1. The owner submits 128 coflows with a lease of 1 s at
host 0, and at once waits for each at host 1, which has nothing queued to anyone. None may lapse. With `--control` the large manifest's sender is host 5.
The keepers are a matter of chance, so there are up to 5 tries. Each submission waits at host 0 until the wait at host 1 has been sent, so however busy
this client is, none is late and every one is judged.
"""

import base64
import http.client
import json
import os
import socket
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish, new_id

COFLOWS, TRIES, SENDER = 128, 5, 5 if "--control" in sys.argv else 1
with Cluster(12) as c, ThreadPoolExecutor(COFLOWS + 1) as pool:
    c.boot(lambda h, text: text.replace("gbps = 1.0", "gbps = 0.1"))
    name = lambda: base64.urlsafe_b64encode(os.urandom(120)).decode()
    senders = [
        {"host": SENDER, "path": c.root + "/" + name(), "late": True}
        for _ in range(100_000)
    ]
    large = json.dumps(
        {"shuffles": [{"senders": senders, "receivers": [{"host": 3}]}]}
    ).encode()
    flows = [
        {"from": 4, "to": 2, "path": c.file("a", b"saved")},
        {"from": 4, "to": 2, "path": c.root + "/late", "late": True},
    ]
    time.sleep(3)

    def sent():
        lines = [
            l.split() for l in c.call(6, "GET", "/metrics")[1].decode().splitlines()
        ]
        return sum(float(l[1]) for l in lines if "control" in l[0] and "sent" in l[0])

    def send(host, method, url, body=None):
        link = http.client.HTTPConnection("localhost")
        link.sock = socket.socket(socket.AF_UNIX)
        link.sock.settimeout(30)
        link.sock.connect(c.home(host) + "/api.sock")
        link.request(method, url, body)
        return link

    def own(_):
        url, give_up = "/v1/coflows/" + new_id(), time.monotonic() + 30
        submission = json.dumps({"flows": flows, "lease_ms": 1000})
        first = send(0, "PUT", url + "?wait_ms=60000", submission)
        while (answer := c.call(0, "GET", url))[0] != 200:
            assert time.monotonic() < give_up, answer
            time.sleep(0.02)
        link = send(1, "GET", url + "?wait_ms=5000")
        first.close()
        body = json.load(link.getresponse())
        return (body.get("failure") or body).get("code") or body["state"]

    ends = Counter()
    for _ in range(TRIES):
        before, other = sent(), pool.submit(c.submit, 6, large)
        while sent() < before + 1e6:
            time.sleep(0.05)
        ends.update(pool.map(own, range(COFLOWS)))
        url, status, _ = other.result()
        if "lease_expired" in ends:
            break
        c.call(6, "DELETE", url)
        time.sleep(2)
finish(
    ends == {"running": TRIES * COFLOWS},
    f"the waits give {dict(ends)}; the other submission got {status}",
)
