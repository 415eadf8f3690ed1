#!/usr/bin/env python3
"""docs/operating.md: `drain --wait` "returns when the host's coflows are released and the other keepers can do without it".

Hosts 0 and 1 of eight hold complete coflows. Hosts 6 and 7 are drained, stopped and removed, as the manual says. Then host 5 is drained. If that says
that it can be removed, it is stopped, and every coflow must still answer. `--together` drains all three first, and then stops those that may go.
`--control` leaves host 7 in the cluster.
"""

import collections
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, finish


def command(host, *words, seconds=60):
    line = [BINARY, *words, "--socket", c.home(host) + "/api.sock"]
    try:
        return (
            subprocess.run(
                line, capture_output=True, timeout=seconds, check=False
            ).returncode
            == 0
        )
    except subprocess.TimeoutExpired:
        return False


def unlist(hosts):
    for host in hosts:
        assert c.call(0, "DELETE", f"/v1/hosts/{host}")[0] == 204
    path = c.dir + "/c/hosts.txt"
    lines = [it for it in open(path) if it.split()[:1] not in [[str(h)] for h in hosts]]
    open(path, "w").writelines(lines)
    assert all(command(host, "reload") for host in c.daemons)
    assert all(pool.map(lambda host: command(host, "reload", "--wait"), c.daemons))


with Cluster(8) as c, ThreadPoolExecutor(60) as pool:
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 4000"
        )
    )
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"data")}]}
    held = [c.submit(0, manifest)[0] for _ in range(60)]
    assert all(c.outcome(0, url, 10) == "complete" for url in held)
    first = [6] if "--control" in sys.argv else [6, 7]
    assert all(command(host, "drain", "--wait") for host in first)
    if "--together" in sys.argv:
        may_go = command(5, "drain", "--wait", seconds=10)
    for host in first:
        c.kill(host)
    if "--together" not in sys.argv:
        unlist(first)
        may_go = command(5, "drain", "--wait", seconds=10)
    if may_go:
        c.kill(5)
    time.sleep(3)
    states = collections.Counter(pool.map(lambda url: c.outcome(0, url, 0), held))
    new = collections.Counter(pool.map(lambda _: c.submit(0, manifest)[1], held))
finish(
    set(states) == {"complete"} and max(new) < 300,
    "host 5 can be removed: %s. Then complete coflows answer %s, and new ones get %s"
    % (may_go, dict(states), dict(new)),
)
