#!/usr/bin/env python3
"""One change may add any number of hosts, no verdict changes, and until the new hosts start "calls about coflows
that depend on them wait".

Trigger: six hosts that have been in use (5,000 releases) hold complete coflows. More are added and the list is rolled out, but
the new machines come up only after the previous list's time (here 20 s, by default an hour), one after another. No host
fails, and no disk is touched. With --control they come up after 2 s. --hosts N sets the new size."""

import collections
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, bind_below_ephemeral, finish, new_id

OLD, ALL, HELD = (
    6,
    int(sys.argv[sys.argv.index("--hosts") + 1]) if "--hosts" in sys.argv else 24,
    60,
)
with Cluster(OLD) as c, ThreadPoolExecutor(HELD) as pool:
    c.boot(
        lambda host, text: (
            text.replace("retention_ms = 3600000", "retention_ms = 5000")
            .replace("host_timeout_ms = 60000", "host_timeout_ms = 2000")
            .replace("call_timeout_ms = 20000", "call_timeout_ms = 4000")
        )
    )
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]}
    held = [c.submit(number % OLD, manifest)[0] for number in range(HELD)]
    assert all(c.outcome(0, url, 10) == "complete" for url in held)
    list(
        pool.map(
            lambda number: c.call(number % OLD, "DELETE", "/v1/coflows/" + new_id()),
            range(5000),
        )
    )
    time.sleep(7)

    with open(c.dir + "/addresses", "a") as out:
        for _ in range(OLD, ALL):
            with socket.socket(type=socket.SOCK_DGRAM) as probe:
                bind_below_ephemeral(probe)
                out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
    c.init()
    assert all(c.call(host, "POST", "/v1/host/reload")[0] == 204 for host in range(OLD))
    time.sleep(2 if "--control" in sys.argv else 26)

    for host in range(OLD, ALL):
        c.start(host)
    time.sleep(25)
    states = collections.Counter(pool.map(lambda url: c.outcome(0, url, 0), held))
    c.kill(1)
    c.start(1)
    time.sleep(3)
    answers = list(pool.map(lambda url: c.call(1, "GET", url + "/flows/0/0"), held))
    reads = collections.Counter(
        "the bytes" if body == b"saved" else body["code"] + ": " + body["message"][:34]
        for _, body in answers
    )
finish(
    set(states) == {"complete"} and set(reads) == {"the bytes"},
    "25 s after the last host is up, %d complete coflows answer %s, and after their receiver's restart they read as %s"
    % (HELD, dict(states), dict(reads)),
)
