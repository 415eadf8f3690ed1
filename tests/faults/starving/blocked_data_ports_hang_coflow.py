#!/usr/bin/env python3
# Expected to fail
"""If a firewall passes messages but no data, a coflow must still get a verdict, and `check` must notice.

Host 1 accepts UDP only from the listed ports. A small coflow must end within eight host timeouts. Unless it
completes, `tagflow check` on its sender must fail. Needs root, for a network namespace.
"""

import os
import subprocess
import sys

from rig import BINARY, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

with Cluster(4) as cluster:
    cluster.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 5000"
        )
    )
    ports = [line.strip().split(":")[1] for line in open(cluster.dir + "/addresses")]
    rule = "udp dport %s udp sport != { %s } drop" % (ports[1], ", ".join(ports))
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="table inet t { chain c { type filter hook input priority 0; %s; }; }"
        % rule,
    )
    url, _, body = cluster.submit(
        0,
        {
            "flows": [
                {"from": 0, "to": 1, "path": cluster.file("a", os.urandom(100_000))}
            ]
        },
    )
    outcome = body.get("code") or cluster.outcome(0, url, 40)
    check = subprocess.run(
        [BINARY, "check", "--config", cluster.home(0) + "/tagflow.toml"],
        capture_output=True,
        check=False,
    )
    finish(
        outcome == "complete" or (outcome != "running" and check.returncode != 0),
        "with its data ports blocked, a 100 kB coflow is %s within 40 s; check exits with %d"
        % (outcome, check.returncode),
    )
