#!/usr/bin/env python3
"""When `drain --wait` says that a host "can be removed", removing it stops no coflow; and a rack may be removed as one.

Three racks of three hosts, and host 5 is dead. Each host of the last rack is drained, and the rack is removed in one
change, as operating.md says. If every drain says that its host can go, coflows between hosts 0 and 1 must go on. With --control no host is dead."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, finish

HELD, RACK = 30, (6, 7, 8)
with Cluster(9) as c, ThreadPoolExecutor(HELD) as pool:
    c.boot(
        lambda host, text: (
            text.replace("retention_ms = 3600000", "retention_ms = 20000")
            .replace("host_timeout_ms = 60000", "host_timeout_ms = 2000")
            .replace("call_timeout_ms = 20000", "call_timeout_ms = 5000")
        ),
        label=lambda host: " rack=r%d" % (host // 3),
    )
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]}

    def submit(_):
        url = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
        return url, c.call(0, "PUT", url + "?wait_ms=5000", manifest)[1].get("state")

    def failures():
        old = sum(
            state != "complete"
            for state in pool.map(lambda url: c.outcome(0, url, 0), held)
        )
        return old, sum(state != "complete" for _, state in pool.map(submit, held))

    time.sleep(2)
    held = [submit(0)[0] for _ in range(HELD)]
    if "--control" not in sys.argv:
        c.kill(5)
    time.sleep(4)
    assert failures() == (0, 0)
    try:
        said = [
            subprocess.run(
                [BINARY, "drain", "--wait", "--socket", c.home(host) + "/api.sock"],
                capture_output=True,
                text=True,
                timeout=20,
                check=True,
            ).stdout.strip()
            for host in RACK
        ]
    except subprocess.SubprocessError:
        finish(
            "--control" not in sys.argv,
            "a drain does not say that its host can be removed",
        )
    for host in RACK:
        c.kill(host)
    for host in RACK:
        assert c.call(0, "DELETE", f"/v1/hosts/{host}")[0] == 204
    lines = [
        line
        for line in open(c.dir + "/c/hosts.txt")
        if line.split()[0] not in map(str, RACK)
    ]
    open(c.dir + "/c/hosts.txt", "w").writelines(lines)
    assert all(c.call(host, "POST", "/v1/host/reload")[0] == 204 for host in c.daemons)
    time.sleep(50)
    old, new = failures()
    left = sum(
        c.call(host, "GET", "/v1/host")[1]["handovers_left"] for host in c.daemons
    )
finish(
    old + new == 0,
    "%s; 2.5 retention times after the removal, %d of %d complete coflows and %d of %d new ones get no answer, and handovers_left sums to %d"
    % (said, old, HELD, new, HELD, left),
)
