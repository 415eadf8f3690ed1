#!/usr/bin/env python3
"""After its retention time an ID "answers `expired`, and cannot be used again", and a reload of `[limits]` is safe.

Coflows are cancelled, released and expire on six hosts, which then see 5,000 more releases. Hosts are added by the book. Later the operator raises
`retention_ms` and reloads. The old IDs must not come back as `complete`. With --control the reload leaves `retention_ms` as it is."""

import collections
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, bind_below_ephemeral, finish, new_id

OLD, ALL = 6, 18
with Cluster(OLD) as c, ThreadPoolExecutor(40) as pool:
    c.boot(
        lambda host, text: text.replace(
            "retention_ms = 3600000", "retention_ms = 3000"
        ).replace("host_timeout_ms = 60000", "host_timeout_ms = 2000")
    )
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.root + "/a", "late": True}]}
    failed = [c.submit(0, manifest)[0] for _ in range(200)]
    assert all(c.call(0, "DELETE", url)[1]["state"] == "failed" for url in failed)
    list(
        pool.map(
            lambda number: c.call(number % OLD, "DELETE", "/v1/coflows/" + new_id()),
            range(5000),
        )
    )
    time.sleep(6)
    c.file("a", b"again")

    with open(c.dir + "/addresses", "a") as out:
        probes = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(OLD, ALL)]
        for probe in probes:
            bind_below_ephemeral(probe)
            out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
    for probe in probes:
        probe.close()
    c.init()
    assert all(c.call(host, "POST", "/v1/host/reload")[0] == 204 for host in range(OLD))
    for host in range(OLD, ALL):
        c.start(host)
    time.sleep(28)

    for host in range(ALL):
        path = c.home(host) + "/tagflow.toml"
        text = open(path).read()
        with open(path, "w") as out:
            out.write(
                text
                if "--control" in sys.argv
                else text.replace("retention_ms = 3000", "retention_ms = 3600000")
            )
        assert c.call(host, "POST", "/v1/host/reload")[0] == 204
    answers = pool.map(
        lambda url: c.call(ALL - 1, "PUT", url + "?wait_ms=5000", manifest)[1], failed
    )
    states = collections.Counter(body.get("state") or body["code"] for body in answers)
finish(
    set(states) == {"expired"},
    "repeats of 200 submissions that had failed and expired give %s" % dict(states),
)
