#!/usr/bin/env python3
"""`tagflow add` with a manifest on standard input, but no `-`, adds an empty batch, and the coflow completes without it.

Promise (A7): work is refused, "never silently dropped". `tagflow submit` refuses the same words with "there are no flows".

Steps, with no fault: `tagflow add ID 0 --task 7 < manifest.json`, a second and right attempt at task 7, and a seal.
Expected: the first command fails or sends the flow, so that the task's flow is saved once.
Came: status 0 and "0 saved (task 7)". The real attempt is superseded, and the coflow is complete with no flow.

--control gives the `-`.
"""

import json
import subprocess
import sys

from rig import BINARY, Cluster, finish


def tagflow(*words, given=""):
    command = [BINARY, *words, "--socket", c.home(0) + "/api.sock"]
    return subprocess.run(
        command, input=given, check=False, capture_output=True, text=True, timeout=60
    )


with Cluster(3) as c:
    c.boot()
    manifest = json.dumps(
        {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"rows")}]}
    )
    coflow = tagflow("submit", "--independent").stdout.strip()
    dash = ["-"] if "--control" in sys.argv else []
    first = tagflow("add", coflow, "0", "--task", "7", *dash, given=manifest)
    second = tagflow("add", coflow, "1", "--task", "7", "-", given=manifest)
    tagflow("seal", coflow)
    status = c.call(0, "GET", f"/v1/coflows/{coflow}?wait_ms=20000")[1]
finish(
    (status["state"], status["flows_saved"]) == ("complete", 1),
    f"the first add exits with {first.returncode}, the second says {second.stderr.strip()!r}, "
    f"and the coflow is {status['state']} with {status['flows_saved']} flows",
)
