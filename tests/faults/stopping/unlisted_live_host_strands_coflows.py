#!/usr/bin/env python3
# Expected to fail
"""Any host answers for any coflow, and after the last release no host holds a coflow or a byte.

Trigger: a live receiver is taken off the list with no drain, and goes on running. Its client releases through it, and the
operator through a listed host. With --control it stays on the list."""

import sys
import time

from rig import Cluster, finish

GONE = 6
with Cluster(7) as c:
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 4000"
        ).replace("host_timeout_ms = 60000", "host_timeout_ms = 4000")
    )
    done = c.submit(
        0, {"flows": [{"from": 0, "to": GONE, "path": c.file("a", b"saved")}]}
    )[0]
    assert c.outcome(0, done, 10) == "complete"
    if "--control" not in sys.argv:
        lines = [
            line
            for line in open(c.dir + "/c/hosts.txt")
            if line.split()[0] != str(GONE)
        ]
        open(c.dir + "/c/hosts.txt", "w").writelines(lines)
    assert all(
        c.call(host, "POST", "/v1/host/reload")[0] == 204 for host in range(GONE)
    )
    time.sleep(6)
    status = c.outcome(GONE, done, 0)
    release = c.call(GONE, "DELETE", done)[1].get("code", "released")
    assert c.call(0, "DELETE", done)[1]["released"]
    time.sleep(10)
    left, served = (
        len(c.call(GONE, "GET", "/v1/coflows")[1]),
        c.call(GONE, "GET", done + "/flows/0/0")[0] == 200,
    )
finish(
    (status, release, left, served) == ("complete", "released", 0, False),
    "through the receiver the status is %s and a release gives %s; 10 s after a release elsewhere it holds %d coflows, and %s the bytes"
    % (status, release, left, "still serves" if served else "does not serve"),
)
