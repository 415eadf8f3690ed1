#!/usr/bin/env python3
"""A daemon that restarts at a new inner address behind the same published port must be reached again.

The translation rule is updated, but the kernel keeps its entries for as long as packets match them. The
coflow that was under way must complete. Needs root, for a network namespace.
"""

import os
import subprocess
import sys
import time

from rig import MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def publish(port, inner):
    rule = "ip daddr 127.0.0.1 udp dport %s dnat to %s" % (port, inner)
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="flush ruleset\ntable ip t { chain c { type nat hook output priority -100; %s; }; }"
        % rule,
    )


def edit(host, text):
    text = text.replace("host_timeout_ms = 60000", "host_timeout_ms = 20000")
    if host != 1:
        return text
    publish(listed_port(), "127.0.0.20")
    return text.replace("[link]", '[link]\nbind = "127.0.0.20:%s"' % listed_port())


def listed_port():
    return open(cluster.dir + "/addresses").read().split()[1].split(":")[1]


with Cluster(4) as cluster:
    cluster.boot(edit)
    flow = {"from": 0, "to": 1, "path": cluster.file("a", os.urandom(30 * MIB))}
    assert cluster.outcome(0, cluster.submit(0, {"flows": [flow]})[0], 20) == "complete"
    url, _, _ = cluster.submit(0, {"flows": [flow] * 8})
    time.sleep(0.3)
    cluster.kill(1)
    config = cluster.home(1) + "/tagflow.toml"
    moved = open(config).read().replace("127.0.0.20", "127.0.0.21")
    with open(config, "w") as out:
        out.write(moved)
    publish(listed_port(), "127.0.0.21")
    cluster.start(1)
    outcome = cluster.outcome(0, url, 70)
    finish(
        outcome == "complete",
        "after its receiver restarts behind a translated port, a coflow ends as "
        + outcome,
    )
