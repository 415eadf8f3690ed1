#!/usr/bin/env python3
"""Coflows run, and hosts restart, while the root is down. A change then fails, and names the hosts that it waits for.

Three of the root's six voters die, among 30 stable hosts. When they are back, a machine that has been knocking joins."""

import subprocess
import time
from collections import Counter

from pool import Pool, limits, until
from rig import BINARY, finish

with Pool(30) as c:
    c.boot(limits(host_timeout_ms=5000, call_timeout_ms=5000))
    time.sleep(2)
    root = c.membership(0)["root"]
    front, receiver = [host for host in range(30) if host not in root][:2]
    sender = c.join(30, front, transient=True)
    c.prepare(31, front, transient=True)
    for host in root[:3]:
        c.kill(host)
    for host in sender, receiver:
        c.kill(host)
        c.start(host)
    line = [BINARY, "daemon", "--config", c.home(31) + "/tagflow.toml"]
    c.daemons[31] = subprocess.Popen(line, stderr=subprocess.DEVNULL)
    refusal = c.call(front, "DELETE", "/v1/hosts/%d" % root[0])[1]
    assert refusal["code"] == "unavailable" and str(root) in refusal["message"]
    c.call(front, "GET", "/v1/fleet")
    flows = [{"from": sender, "to": receiver, "path": c.file("a", b"saved")}]

    def stage():
        url = "/v1/coflows/" + c.call(front, "POST", "/v1/ids")[1]["id"]
        c.call(front, "PUT", url + "?wait_ms=5000", {"flows": flows})
        return c.check(receiver, url, b"saved")

    reads = Counter(stage() for _ in range(100))
    assert c.call(31, "GET", "/healthz")[0] == 0
    for host in root[:3]:
        c.start(host)
    joined = until(lambda: c.call(31, "GET", "/v1/host")[1].get("epoch"), 20)
finish(
    reads == {"ok": 100} and joined,
    "with no root, reads give %s, and the machine %s"
    % (dict(reads), "then joins" if joined else "never joins"),
)
