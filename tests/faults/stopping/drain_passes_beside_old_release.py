#!/usr/bin/env python3
# Expected to fail
# Upgrades from c847ee3
"""docs/operating.md: `drain --wait` "returns when the host's coflows are released and the other keepers can do without it".

No fault. All hosts but host 0 still run 0.3.0 ($TAGFLOW_OLD; with `--control` none does). A cluster of two grows to six, and host 0 takes up the list 8 s before the others, so it is the first to leave the old one. It is
drained, and stopped once that says that it can be removed. Every coflow must still answer. The previous list counts for 20 s here."""

import collections
import os
import re
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import rig
from rig import BINARY, Cluster, bind_below_ephemeral, finish


def command(host, *words):
    line = [BINARY, *words, "--socket", c.home(host) + "/api.sock"]
    subprocess.run(line, capture_output=True, timeout=120, check=True)


def edit(host, text):
    limits = {"call_timeout_ms": 5000, "host_timeout_ms": 2000, "retention_ms": 20000}
    for key, value in limits.items():
        text = re.sub(r"(?m)^%s = .*$" % key, "%s = %d" % (key, value), text)
    return text


OLD = BINARY if "--control" in sys.argv else os.environ["TAGFLOW_OLD"]
rig.BINARY = OLD
with Cluster(2) as c, ThreadPoolExecutor(20) as pool:
    c.boot(edit)
    c.kill(0)
    rig.BINARY = BINARY
    c.start(0)
    rig.BINARY = OLD
    time.sleep(2)
    with open(c.dir + "/addresses", "a") as out:
        for _ in range(4):
            with socket.socket(type=socket.SOCK_DGRAM) as probe:
                bind_below_ephemeral(probe)
                out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
    init = ["init", c.dir + "/addresses", "--dir", c.dir + "/c", "--in-place"]
    subprocess.run(
        [OLD, *init, "--root", c.root, "--gbps", "1"],
        check=True,
        capture_output=True,
    )
    command(0, "reload")
    time.sleep(8)
    command(1, "reload")
    for host in range(2, 6):
        c.start(host)
    list(pool.map(lambda host: command(host, "reload", "--wait"), range(6)))
    manifest = {"flows": [{"from": 4, "to": 5, "path": c.file("a", b"data")}]}
    held = [c.submit(4, manifest)[0] for _ in range(20)]
    assert all(c.outcome(4, url, 10) == "complete" for url in held)
    command(0, "drain", "--wait")
    c.kill(0)
    old = collections.Counter(pool.map(lambda url: c.outcome(4, url, 0), held))
    new = collections.Counter(pool.map(lambda _: c.submit(4, manifest)[1], held))
finish(
    set(old) == {"complete"} and max(new) < 300,
    "with the drained host stopped, complete coflows answer %s, and new ones get %s"
    % (dict(old), dict(new)),
)
