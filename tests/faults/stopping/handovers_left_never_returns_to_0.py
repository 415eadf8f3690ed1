#!/usr/bin/env python3
""" "A restarted keeper catches up within 5 s, and `handovers_left` returns to 0". The roll-out of an upgrade,
`reload --wait` and `drain --wait` all wait for that.

Trigger: no fault. Hosts are added as operating.md says. One host restarts before `retention_ms` (here 25 s, by default an hour)
has passed since, and others restart after it has, while applications hold complete coflows. With --control the first restart
is left out."""

import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, bind_below_ephemeral, finish

RETENTION, OLD, ALL = 25, 6, 10
with Cluster(OLD) as c, ThreadPoolExecutor(ALL) as pool:

    def command(host, *words):
        return subprocess.run(
            [BINARY, *words, "--socket", c.home(host) + "/api.sock"],
            check=True,
            capture_output=True,
            text=True,
        )

    def restart(host):
        c.daemons[host].terminate()
        c.daemons[host].wait()
        c.start(host)

    def left():
        counts = {
            host: c.call(host, "GET", "/v1/host")[1]["handovers_left"]
            for host in range(ALL)
        }
        return {host: count for host, count in counts.items() if count}

    c.boot(
        lambda host, text: text.replace(
            "retention_ms = 3600000", "retention_ms = %d000" % RETENTION
        ).replace("host_timeout_ms = 60000", "host_timeout_ms = %d00" % RETENTION)
    )
    with open(c.dir + "/addresses", "a") as out:
        for _ in range(OLD, ALL):
            with socket.socket(type=socket.SOCK_DGRAM) as probe:
                bind_below_ephemeral(probe)
                out.write("127.0.0.1:%d\n" % probe.getsockname()[1])
    c.init()
    for host in range(OLD):
        command(host, "reload")
    for host in range(OLD, ALL):
        c.start(host)
    changed = time.time()
    list(pool.map(lambda host: command(host, "reload", "--wait"), range(ALL)))

    time.sleep(max(0, changed + 0.8 * RETENTION - time.time()))
    if "--control" not in sys.argv:
        restart(0)
    time.sleep(max(0, changed + RETENTION + 5 - time.time()))
    manifest = {"flows": [{"from": 7, "to": 8, "path": c.file("a", b"saved")}]}
    held = [c.submit(9, manifest)[0] for _ in range(100)]
    assert all(c.outcome(9, url, 10) == "complete" for url in held) and not left()
    for host in (1, 2):
        restart(host)
        time.sleep(3)

    time.sleep(2 * RETENTION)
    stuck, fleet = left(), command(9, "fleet").stdout
    for url in held:
        c.call(9, "DELETE", url)
    time.sleep(8)
    after = left()
finish(
    not stuck,
    "%d s after their restart, with all hosts up, handovers_left by host is %s, and `fleet` says %r; once the coflows are "
    "released it is %s"
    % (
        2 * RETENTION,
        stuck,
        " ".join(fleet.splitlines()[0].split() + fleet.splitlines()[4:]),
        after,
    ),
)
