#!/usr/bin/env python3
"""`tagflow reroute --path tagflow:flow/...` fails the coflow that it was to rescue.

Promise (C25, docs/batches.md): such a path "names any saved flow wherever a manifest or a reroute has a path".

Steps: host 2 keeps a file. A coflow waits for host 0's late source, and its owner reroutes that entry to the kept flow.
Expected: `complete`, with the kept bytes.
Came: the command puts its directory before the path, and the coflow fails for good with `source_missing`.

--control makes the same reroute by HTTP.
"""

import subprocess
import sys

from rig import BINARY, Cluster, finish


def tagflow(*words):
    command = [BINARY, *words, "--socket", c.home(2) + "/api.sock"]
    done = subprocess.run(
        command, cwd=c.root, check=False, capture_output=True, text=True, timeout=60
    )
    return (done.stdout + done.stderr).strip()


with Cluster(3) as c:
    c.boot()
    kept = tagflow(
        "keep", tagflow("submit", "--independent"), "0", c.file("a", b"rows")
    )
    flow = {"from": 0, "to": 1, "path": c.root + "/never", "late": True}
    url, _, _ = c.submit(2, {"flows": [flow]})
    if "--control" in sys.argv:
        move = {"from": 0, "to": 2, "flow": 0, "source": {"path": kept}}
        said = c.call(2, "PUT", url + "/reroutes/1", {"senders": [move]})[0]
    else:
        words = "0:2", "--only", "sender", "--flow", "0", "--path", kept
        said = tagflow("reroute", url.split("/")[-1], *words)
    outcome = c.outcome(2, url, 20)
    good = outcome == "complete" and c.check(1, url, b"rows") == "ok"
finish(good, f"the coflow ends as {outcome}; the reroute gave: {said}")
