#!/usr/bin/env python3
"""protocol.md says of the DSCP and of ECN: "Nothing depends on either."

A device on the path drops datagrams whose ECN bits are set, and passes all others. A coflow of 1 MiB must complete, as it would over TCP. No setting turns the
bits off. `--control` has the device clear them instead. Needs root and nftables.
"""

import os
import subprocess
import sys

from rig import MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
RULE = "ip ecn set not-ect" if "--control" in sys.argv else "ip ecn != not-ect drop"
subprocess.run(
    ["nft", "-f", "-"],
    text=True,
    check=True,
    input="table ip t { chain c { type filter hook prerouting priority 0; %s; }; }"
    % RULE,
)

with Cluster(4) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 15000"
        )
    )
    url, _, _ = c.submit(
        2, {"flows": [{"from": 0, "to": 1, "path": c.file("a", os.urandom(MIB))}]}
    )
    body = c.call(2, "GET", url + "?wait_ms=60000", timeout=90)[1]
finish(
    body["state"] == "complete",
    "the coflow is %s %s" % (body["state"], body.get("failure") or ""),
)
