#!/usr/bin/env python3
""" "No answer is lost or changed when 3 keepers lose synced state at once", and one ID gets one ticket.

A new cluster of six starts with hosts 4 and 5 down, and in its first minute coflows complete under issued IDs. The hosts are
stopped, and ten are added in one change of the list. Hosts 0, 2 and 3 come back with empty disks, and host 1, whose disk is
intact, is late. Calls wait for it, as they should. It starts while the added hosts are paused, so it hears from the old ones first, and a few
large manifests then hold up its registers on their way to the added hosts. Both only widen a race. Submissions of another manifest under
those IDs must get `conflict` or `unavailable`, and no read may give their bytes.
With --status the calls are lookups, which must not get `not_found`. No clock is wrong.
With --control hosts 4 and 5 run for the cluster's first seconds, and are down from then on. Needs root, for ports of its own."""

import collections
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, bind_below_ephemeral, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
ADDED, CALLS, LARGE, CONTROL = 10, 400, 24, "--control" in sys.argv


def stop(c, hosts):
    for host in hosts:
        c.daemons[host].terminate()
        c.daemons.pop(host).wait()


def add_hosts(c):
    lines = open(c.dir + "/addresses").readlines()
    while len(lines) < 6 + ADDED:
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            bind_below_ephemeral(probe)
            lines += {"127.0.0.1:%d\n" % probe.getsockname()[1]} - set(lines)
    with open(c.dir + "/addresses", "w") as out:
        out.writelines(lines)
    subprocess.run(
        [
            BINARY,
            "init",
            c.dir + "/addresses",
            "--dir",
            c.dir + "/c",
            "--root",
            c.root,
            "--gbps",
            "0.1",
            "--in-place",
        ],
        check=True,
        capture_output=True,
    )


def kept_on(c, host):
    return c.call(host, "GET", "/v1/host")[1]["kept_coflows"]


def attempt(c, pool):
    start, c.start = c.start, lambda host: (host < 4 or CONTROL) and start(host)
    c.boot(
        lambda host, text: text.replace("gbps = 1.0", "gbps = 0.1").replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 600000"
        )
    )
    c.start = start
    time.sleep(3)
    stop(c, (4, 5) if CONTROL else ())
    first, rival = (
        {"flows": [{"from": 0, "to": 2, "path": c.file(name, name.encode())}]}
        for name in ("first", "rival")
    )
    urls = sorted(
        "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
        for _ in range(LARGE + CALLS)
    )
    for _ in range(LARGE):
        names = ["/".join(os.urandom(100).hex() for _ in range(15)) for _ in range(100)]
        late = [
            {"from": 0, "to": 2, "path": c.root + "/" + name, "late": True}
            for name in names
        ]
        assert c.call(0, "PUT", urls.pop(0), {"flows": late})[0] == 200
    for at in range(0, CALLS, 20):
        assert all(
            pool.map(
                lambda url: (
                    c.call(0, "PUT", url + "?wait_ms=10000", first)[1]["state"]
                    == "complete"
                ),
                urls[at : at + 20],
            )
        )
    time.sleep(1)
    stop(c, range(4))
    add_hosts(c)
    for host in 0, 2, 3:
        shutil.rmtree(c.home(host) + "/data")
    list(pool.map(c.start, set(range(6 + ADDED)) - {1}))
    time.sleep(3)

    def call(number):
        time.sleep(number * 0.005)
        host, url = (0, 2, 3, 4, 5)[number % 5], urls[number]
        if "--status" in sys.argv:
            return c.outcome(host, url, 0)
        status, body = c.call(host, "PUT", url, rival)
        return "admitted again" if status == 200 else body["code"]

    answers = pool.map(call, range(CALLS))
    time.sleep(3)
    added = [c.daemons[host] for host in range(6, 6 + ADDED)]
    for daemon in added:
        daemon.send_signal(signal.SIGSTOP)
    c.start(1)
    kept = None
    while kept != (kept := [kept_on(c, host) for host in range(6)]) or not all(kept):
        time.sleep(1)
    for daemon in added:
        daemon.send_signal(signal.SIGCONT)
    answers = collections.Counter(answers)
    time.sleep(2)
    assert all(daemon.poll() is None for daemon in c.daemons.values())
    reads = pool.map(lambda url: c.call(2, "GET", url + "/flows/0/0", timeout=25), urls)
    return answers, collections.Counter(
        data.decode() if status == 200 else data["code"] for status, data in reads
    )


with Cluster(6) as cluster, ThreadPoolExecutor(CALLS) as threads:
    answers, reads = attempt(cluster, threads)
finish(
    set(answers) <= {"complete", "conflict", "unavailable"} and "rival" not in reads,
    "calls on the IDs of complete coflows get %s, and reads then give %s"
    % (dict(answers), dict(reads)),
)
