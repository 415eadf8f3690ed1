#!/usr/bin/env python3
"""A host that returns with an intact disk catches up within 5 s, and with all hosts up calls go on.

Trigger: one of seven hosts that have been in use (6,500 releases) is down while seven are added. The previous list's time passes
(here 20 s, by default an hour), and the others restart in turn, as for an upgrade. Then that host returns with the new list.
With --control it was up throughout."""

import collections
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, bind_below_ephemeral, finish, new_id

OLD, ALL, HELD, AWAY = 7, 14, 60, 6
with Cluster(OLD) as c, ThreadPoolExecutor(HELD) as pool:

    def settle():
        time.sleep(0.3)
        while (
            any(
                c.call(host, "GET", "/v1/host")[1]["handovers_left"]
                for host in c.daemons
            )
            and time.time() < began + 150
        ):
            time.sleep(0.2)

    def states():
        answers = pool.map(lambda url: c.call(0, "GET", url)[1], held)
        return collections.Counter(
            body.get("state") or body["code"] + ": " + body["message"][:34]
            for body in answers
        )

    began = time.time()
    c.boot(
        lambda host, text: (
            text.replace("retention_ms = 3600000", "retention_ms = 5000")
            .replace("host_timeout_ms = 60000", "host_timeout_ms = 2000")
            .replace("call_timeout_ms = 20000", "call_timeout_ms = 4000")
        )
    )
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]}
    held = [c.submit(number % AWAY, manifest)[0] for number in range(HELD)]
    assert all(c.outcome(0, url, 10) == "complete" for url in held)
    list(
        pool.map(
            lambda number: c.call(number % OLD, "DELETE", "/v1/coflows/" + new_id()),
            range(6500),
        )
    )
    time.sleep(7)

    if "--control" not in sys.argv:
        c.kill(AWAY)
    with open(c.dir + "/addresses", "a") as out:
        for _ in range(OLD, ALL):
            with socket.socket(type=socket.SOCK_DGRAM) as probe:
                bind_below_ephemeral(probe)
                out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
    c.init()
    assert all(c.call(host, "POST", "/v1/host/reload")[0] == 204 for host in c.daemons)
    for host in range(OLD, ALL):
        c.start(host)
    time.sleep(28)
    settle()
    for host in list(c.daemons):
        c.kill(host)
        c.start(host)
        settle()
    assert states() == {"complete": HELD}

    if AWAY not in c.daemons:
        c.start(AWAY)
    time.sleep(8)
    after = states()
finish(
    after == {"complete": HELD},
    "8 s after the host's return, with all up, the complete coflows answer %s"
    % dict(after),
)
