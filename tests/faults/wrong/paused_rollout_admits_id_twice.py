#!/usr/bin/env python3
"""The manual says: "Hosts may take up a new list in any order", a host "that is started too early does no harm", and one ID gets one coflow.

Eight hosts hold complete coflows, and sixteen are added. One old host takes the list as a canary, the new ones are started, and the rest of the
roll-out waits for longer than the previous list's time (here 20 s, by default an hour). No host fails, and no disk or clock is touched. The coflows
must not be `not_found`, nor their IDs be admitted again. With --control the other old hosts reload before the wait."""

import collections
import shutil
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, bind_below_ephemeral, finish

OLD, ALL, HELD = 8, 24, 400
with Cluster(OLD) as c, ThreadPoolExecutor(40) as pool:

    def edit(host, text):
        shutil.copy(c.dir + "/c/hosts.txt", c.home(host))
        return (
            text.replace("../hosts.txt", "hosts.txt")
            .replace("retention_ms = 3600000", "retention_ms = 20000")
            .replace("host_timeout_ms = 60000", "host_timeout_ms = 2000")
            .replace("call_timeout_ms = 20000", "call_timeout_ms = 3000")
        )

    def roll_out(hosts):
        for host in hosts:
            shutil.copy(c.dir + "/c/hosts.txt", c.home(host))
            assert c.call(host, "POST", "/v1/host/reload")[0] == 204

    def read(host, url):
        body = c.call(host, "GET", url + "/flows/0/0")[1]
        return body.decode() if isinstance(body, bytes) else body["code"]

    c.boot(edit)
    first = {"flows": [{"from": 6, "to": 7, "path": c.file("a", b"first")}]}
    rival = {"flows": [{"from": 8, "to": 9, "path": c.file("b", b"rival")}]}
    held = [c.submit(7, first)[0] for _ in range(HELD)]
    assert all(c.outcome(7, url, 10) == "complete" for url in held)

    with open(c.dir + "/addresses", "a") as out:
        probes = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(OLD, ALL)]
        for probe in probes:
            bind_below_ephemeral(probe)
            out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
    for probe in probes:
        probe.close()
    c.init()
    roll_out(range(OLD) if "--control" in sys.argv else [0])
    for host in range(OLD, ALL):
        c.start(host)
    time.sleep(32)

    left = sum(
        c.call(host, "GET", "/v1/host")[1]["handovers_left"] for host in range(ALL)
    )
    states = collections.Counter(pool.map(lambda url: c.outcome(9, url, 0), held[::2]))
    answers = pool.map(
        lambda url: c.call(9, "PUT", url + "?wait_ms=3000", rival)[1].get("state"),
        held[1::2],
    )
    twice = [url for url, state in zip(held[1::2], answers) if state]
    both = collections.Counter((read(7, url), read(9, url)) for url in twice)
    roll_out(range(OLD))
    time.sleep(5)
    for host in 7, 9:
        c.kill(host)
        c.start(host)
        time.sleep(2)
    after = collections.Counter((read(7, url), read(9, url)) for url in twice)
finish(
    "not_found" not in states and not twice,
    "with handovers_left at %d, complete coflows answer %s; %d IDs of %d are admitted again, and read at their two receivers as %s, and after the roll-out and the receivers' restarts as %s"
    % (left, dict(states), len(twice), HELD // 2, dict(both), dict(after)),
)
