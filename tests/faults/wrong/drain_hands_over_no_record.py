#!/usr/bin/env python3
"""`drain --wait` returns when the host's "records are handed over", and says that it "can be removed". Calls go
on with two of eight hosts down.

Trigger: two hosts of eight are dead, and a third is drained and removed as operating.md says. If the drain says that it can
go, coflows among the five that are left must go on. With --control no host is dead."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, finish

HELD, DRAINED = 30, 5
with Cluster(8) as c, ThreadPoolExecutor(HELD) as pool:
    # The previous list counts for `retention_ms`, or ten host timeouts: here 20 s, by default an hour.
    c.boot(
        lambda host, text: (
            text.replace("retention_ms = 3600000", "retention_ms = 20000")
            .replace("host_timeout_ms = 60000", "host_timeout_ms = 2000")
            .replace("call_timeout_ms = 20000", "call_timeout_ms = 5000")
        )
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

    time.sleep(1)
    held = [submit(0)[0] for _ in range(HELD)]
    for host in () if "--control" in sys.argv else (6, 7):
        c.kill(host)
    time.sleep(4)
    assert failures() == (0, 0)
    try:
        said = subprocess.run(
            [BINARY, "drain", "--wait", "--socket", c.home(DRAINED) + "/api.sock"],
            capture_output=True,
            text=True,
            timeout=20,
            check=True,
        ).stdout.strip()
    except subprocess.SubprocessError:
        finish(
            "--control" not in sys.argv,
            "the drain does not say that the host can be removed",
        )
    kept = c.call(DRAINED, "GET", "/v1/host")[1]["kept_coflows"]
    c.kill(DRAINED)
    assert c.call(0, "DELETE", f"/v1/hosts/{DRAINED}")[0] == 204
    lines = [
        line for line in open(c.dir + "/c/hosts.txt") if line.split()[0] != str(DRAINED)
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
    "%r, with %d records still on it; 2.5 retention times after its removal, %d of %d complete coflows and %d of %d "
    "new ones get no answer, and handovers_left sums to %d"
    % (said, kept, old, HELD, new, HELD, left),
)
