#!/usr/bin/env python3
"""The manual says: "after a power cut, calls on an older coflow wait until each of its keepers is back", and for no other host.

A cluster of 18 is set up with one host that never starts. Coflows complete under issued IDs. All hosts are then stopped and started
again. Two thirds of the coflows have all six keepers up, and must answer. With --changed the dead host did run, and the hosts
start with a list that has one more host instead. With --control the host runs until the full stop, and the list stays."""

import collections
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, bind_below_ephemeral, finish

HOSTS, DEAD, HELD = 18, 17, 40
with Cluster(HOSTS) as c, ThreadPoolExecutor(HELD) as pool:
    start = c.start
    if len(sys.argv) == 1:
        c.start = lambda host: host == DEAD or start(host)
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 5000"
        ).replace("host_timeout_ms = 60000", "host_timeout_ms = 4000")
    )
    time.sleep(8)
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]}
    held = ["/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"] for _ in range(HELD)]
    assert all(
        c.call(0, "PUT", url + "?wait_ms=5000", manifest)[1]["state"] == "complete"
        for url in held
    )
    for host in list(c.daemons):
        c.kill(host)
    up = list(range(DEAD))
    if "--changed" in sys.argv:
        with (
            socket.socket(type=socket.SOCK_DGRAM) as probe,
            open(c.dir + "/addresses", "a") as out,
        ):
            bind_below_ephemeral(probe)
            out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
        c.init()
        up.append(HOSTS)
    for host in up:
        start(host)
    time.sleep(12)
    states = collections.Counter(pool.map(lambda url: c.outcome(0, url, 0), held))
    reads = collections.Counter(
        pool.map(lambda url: c.call(1, "GET", url + "/flows/0/0")[0], held)
    )
finish(
    states["complete"] > HELD / 4,
    "%d complete coflows answer %s, and their reads %s"
    % (HELD, dict(states), dict(reads)),
)
