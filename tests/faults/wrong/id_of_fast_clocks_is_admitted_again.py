#!/usr/bin/env python3
# Takes minutes
# Mechanism: fault switches
"""After a release and the retention time "the ID answers `expired`, and cannot be used again", whatever the clocks say.

A client releases 132,000 unused IDs while the host's clock is a year fast, since a right one refuses such dates. The clock is then two days
fast while a coflow completes and is released, and is put right. When that coflow's date has come, its ID must not be admitted again.
The retention time is 3 s. With --control the client releases nothing."""

import multiprocessing
import os
import socket
import sys
import time

from rig import BINARY, Cluster, finish, new_id

DAY, RETENTION, CLIENTS = 86_400, 3, 3
OTHERS = 0 if "--control" in sys.argv else 132_000


def set_clock(ahead_s):
    with open(c.home(0) + "/data/faults/clock-offset", "w") as out:
        out.write(str(int(ahead_s * 1000)))
    time.sleep(1.5)


def release_unused(count, ahead_s):
    links = [socket.socket(socket.AF_UNIX) for _ in range(200)]
    for link in links:
        link.connect(c.home(0) + "/api.sock")
    while count > 0:
        for link in links:
            url = b"/v1/coflows/" + new_id(ahead_s).encode()
            link.sendall(b"DELETE %s HTTP/1.1\r\nHost: x\r\n\r\n" % url)
        for link in links:
            answer = b""
            while not answer.rstrip().endswith(b"}"):
                answer += link.recv(4096)
            assert b"bad_manifest" not in answer, answer
            count -= b"not_found" in answer


def await_expiry():
    for _ in range(600):
        if c.call(0, "GET", "/v1/host")[1]["kept_coflows"] == 0:
            return
        time.sleep(0.1)
    finish(False, "released records do not expire")


with Cluster(1) as c:
    script = '#!/bin/sh\nexec "%s" "$@" --fault-switches\n' % BINARY
    switched = c.file("../switched", script.encode())
    os.chmod(switched, 0o755)
    shorter = "retention_ms = %d" % (RETENTION * 1000)
    c.boot(
        lambda host, text: text.replace("retention_ms = 3600000", shorter),
        executable=switched,
    )
    os.makedirs(c.home(0) + "/data/faults", exist_ok=True)
    refusal = c.call(0, "DELETE", "/v1/coflows/" + new_id(365 * DAY))[1]
    assert refusal["code"] == "bad_manifest", refusal
    set_clock(365 * DAY)
    with multiprocessing.get_context("fork").Pool(CLIENTS) as pool:
        pool.starmap(release_unused, [(OTHERS // CLIENTS, 365 * DAY)] * CLIENTS)
    await_expiry()

    set_clock(2 * DAY)
    made, url = time.time(), "/v1/coflows/" + new_id(2 * DAY)
    manifest = {"flows": [{"from": 0, "to": 0, "path": c.file("a", b"first")}]}
    assert c.call(0, "PUT", url, manifest)[0] == 200
    assert c.outcome(0, url, 20) == "complete"
    set_clock(0)
    assert c.call(0, "DELETE", url)[0] == 200
    release_unused(1, 0)
    await_expiry()

    set_clock(2 * DAY - 2 + made - time.time())
    status, body = c.call(0, "PUT", url, {"open": True})
    second = "admitted again" if status == 200 else body["code"]
finish(
    second == "expired",
    "an ID that was complete, released and expired is submitted again, and is "
    + second,
)
