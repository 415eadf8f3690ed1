#!/usr/bin/env python3
"""docs/operating.md: `drain --wait` "returns when the host's coflows are released and the other keepers can do without it".

No fault. A cluster of two hosts (`--from N`) grows to six, as the manual says. Hosts 4 and 5 hold complete coflows. Host 0 is drained. If that says
that it can be removed, it is stopped, and every coflow must still answer. With `--control` the cluster begins with three hosts."""

import collections
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, bind_below_ephemeral, finish

OLD = int(sys.argv[-1]) if "--from" in sys.argv else 3 if "--control" in sys.argv else 2
ALL = 6


def command(host, *words, seconds=60):
    line = [BINARY, *words, "--socket", c.home(host) + "/api.sock"]
    try:
        done = subprocess.run(
            line, capture_output=True, text=True, timeout=seconds, check=False
        )
    except subprocess.TimeoutExpired:
        return False
    if done.returncode:
        print(words, done.stderr.strip())
    return done.returncode == 0


def answers():
    old = collections.Counter(pool.map(lambda url: c.outcome(4, url, 0), held))
    return dict(old), dict(
        collections.Counter(pool.map(lambda _: c.submit(4, manifest)[1], held))
    )


with Cluster(OLD) as c, ThreadPoolExecutor(20) as pool:
    c.boot(
        lambda host, text: text.replace(
            "call_timeout_ms = 20000", "call_timeout_ms = 5000"
        )
    )
    with open(c.dir + "/addresses", "a") as out:
        for _ in range(OLD, ALL):
            with socket.socket(type=socket.SOCK_DGRAM) as probe:
                bind_below_ephemeral(probe)
                out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
    init = [
        "init",
        c.dir + "/addresses",
        "--dir",
        c.dir + "/c",
        "--root",
        c.root,
        "--gbps",
        "1",
        "--in-place",
    ]
    subprocess.run([BINARY, *init], check=True, capture_output=True)
    assert all(command(host, "reload") for host in range(OLD))
    for host in range(OLD, ALL):
        c.start(host)
    assert all(pool.map(lambda host: command(host, "reload", "--wait"), range(ALL)))
    manifest = {"flows": [{"from": 4, "to": 5, "path": c.file("a", b"data")}]}
    held = [c.submit(4, manifest)[0] for _ in range(20)]
    assert all(c.outcome(4, url, 10) == "complete" for url in held)
    may_go = command(0, "drain", "--wait", seconds=10)
    if may_go:
        c.kill(0)
    time.sleep(3)
    states, new = answers()
    later = ""
    if may_go:
        path = c.dir + "/c/hosts.txt"
        lines = [it for it in open(path) if it.split()[:1] != ["0"]]
        open(path, "w").writelines(lines)
        reloads = [command(host, "reload") for host in c.daemons]
        waits = list(
            pool.map(
                lambda host: command(host, "reload", "--wait", seconds=20), c.daemons
            )
        )
        later = ". Its removal's reloads pass: %s, %s. Then they answer %s and %s" % (
            all(reloads),
            all(waits),
            *answers(),
        )
finish(
    set(states) == {"complete"} and max(new) < 300,
    "host 0 can be removed: %s. Then complete coflows answer %s, and new ones get %s%s"
    % (may_go, states, new, later),
)
