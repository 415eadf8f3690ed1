#!/usr/bin/env python3
"""On a cluster of one machine, `tagflow submit --id` over TCP gets `conflict` when it is repeated at an address that is not loopback.

It is safe to repeat, at the same host or another. `--control` repeats it at another host's loopback address. Needs root.
"""

import json
import os
import subprocess
import sys

from rig import BINARY, Cluster, finish, new_id

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
subprocess.run(
    "ip link set lo up && ip addr add 10.8.0.1/32 dev lo", shell=True, check=True
)
TOKEN = "t" * 16
with Cluster(4) as c:
    c.boot(
        lambda host, text: (
            text.replace(
                "[api]", '[api]\nplain = true\nlisten = "0.0.0.0:740%d"' % host
            )
            + '\n[[tenants]]\nname = "t"\ntoken = "%s"\n' % TOKEN
        )
    )
    manifest = c.file(
        "m.json",
        json.dumps(
            {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"rows")}]}
        ).encode(),
    )
    command = [
        BINARY,
        "submit",
        manifest,
        "--id",
        new_id(),
        "--token",
        TOKEN,
        "--socket",
    ]
    subprocess.run([*command, "http://127.0.0.1:7400"], check=True, capture_output=True)
    other = "127.0.0.1" if "--control" in sys.argv else "10.8.0.1"
    repeat = subprocess.run(
        [*command, "http://%s:7401" % other],
        capture_output=True,
        text=True,
        check=False,
    )
finish(
    repeat.returncode == 0,
    "the repeat exited with %d: %s" % (repeat.returncode, repeat.stderr.strip()[:100]),
)
