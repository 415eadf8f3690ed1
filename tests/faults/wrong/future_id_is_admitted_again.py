#!/usr/bin/env python3
# Takes minutes
# Mechanism: fault switches
"""After a release and the retention time "the ID answers `expired`, and cannot be used again". The manual excepts only
clocks that go back.

A client whose clock is 3 hours ahead makes an ID, which is allowed. Its coflow completes and is released. The cluster
then releases 270,000 other IDs, which pushes out the tombstone. The ID must not be admitted again. No host has a fault or a
wrong clock. The retention time is 2 s.
With --clock-back the ID has the right date, and every host's clock goes back to it at the end.
With --control the ID has the right date, and no clock moves."""

import multiprocessing
import os
import socket
import sys
import time

from rig import BINARY, Cluster, finish, new_id

HOSTS, OTHERS, CLIENTS, BACK = 3, 270_000, 3, "--clock-back" in sys.argv
AHEAD = 0 if BACK or "--control" in sys.argv else 3 * 3600


def release_others(path):
    links = [socket.socket(socket.AF_UNIX) for _ in range(100)]
    for link in links:
        link.connect(path)
    done = 0
    while done < OTHERS // CLIENTS:
        for link in links:
            link.sendall(
                b"DELETE /v1/coflows/%s HTTP/1.1\r\nHost: x\r\n\r\n" % new_id().encode()
            )
        for link in links:
            answer = b""
            while not answer.rstrip().endswith(b"}"):
                answer += link.recv(4096)
            done += b"not_found" in answer


with Cluster(HOSTS) as c:
    switched = c.file(
        "../switched",
        ('#!/bin/sh\nexec "%s" "$@" --fault-switches\n' % BINARY).encode(),
    )
    os.chmod(switched, 0o755)
    c.boot(
        lambda host, text: text.replace(
            "retention_ms = 3600000", "retention_ms = 2000"
        ),
        executable=switched if BACK else None,
    )
    time.sleep(1.5)
    made, url = time.time(), "/v1/coflows/" + new_id(AHEAD)
    assert (
        c.call(
            0,
            "PUT",
            url,
            {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"first")}]},
        )[0]
        == 200
    )
    assert c.outcome(0, url, 10) == "complete" and c.call(0, "DELETE", url)[0] == 200
    time.sleep(6)
    assert c.outcome(0, url, 0) == "expired"
    with multiprocessing.get_context("fork").Pool(CLIENTS) as pool:
        pool.map(
            release_others,
            [c.home(host % HOSTS) + "/api.sock" for host in range(CLIENTS)],
        )
    time.sleep(6)
    for host in range(HOSTS * BACK):
        os.makedirs(c.home(host) + "/data/faults", exist_ok=True)
        with open(c.home(host) + "/data/faults/clock-offset", "w") as out:
            out.write(str(int((made - 3 - time.time()) * 1000)))
    time.sleep(1.5)
    status, body = c.call(0, "PUT", url, {"open": True})
    second = (
        c.call(0, "POST", url + "/cancel")[1]["state"]
        if status == 200
        else body["code"]
    )
finish(
    second == "expired",
    "an ID that was complete, released and expired is submitted again, and is now "
    + second,
)
