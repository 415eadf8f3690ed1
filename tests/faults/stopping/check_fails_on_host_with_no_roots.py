#!/usr/bin/env python3
"""`check` fails only "if this host cannot work", and `check --peers` only if a peer "is silent or its data does not pass".
api.md: "every host has `tagflow:filler`".

Host 2 only receives, so it has `roots = []`. Coflows to it complete. Its own check, and a peer's survey, must pass. With --control it has a root."""

import re
import subprocess
import sys

from rig import BINARY, Cluster, finish

with Cluster(4) as c:
    c.boot(
        lambda host, text: (
            re.sub(r"(?m)^roots = .*", "roots = []", text)
            if host == 2 and "--control" not in sys.argv
            else text
        )
    )
    url = c.submit(0, {"flows": [{"from": 0, "to": 2, "path": c.file("a", b"saved")}]})[
        0
    ]
    assert c.outcome(0, url, 20) == "complete"
    checks = [
        subprocess.run(
            [BINARY, "check", "--config", c.home(host) + "/tagflow.toml", *flags],
            capture_output=True,
            text=True,
            check=False,
        )
        for host, flags in ((2, []), (0, ["--peers"]))
    ]
failures = [
    line
    for check in checks
    for line in check.stdout.splitlines()
    if line.startswith("FAIL")
]
finish(
    not failures,
    "the checks exit with %s: %s" % ([check.returncode for check in checks], failures),
)
