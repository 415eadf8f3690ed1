#!/usr/bin/env python3
""" "When one of several disks hangs, its writes go to another after 0.5 s", and it fails no coflow.

One of a receiver's two directories is on a local FUSE file system, whose server is paused. A new coflow must complete on
the other disk, and the daemon must go on answering. `--control` leaves the pause out. Needs root and `bindfs`.
"""

import os
import signal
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


def configure(host, text):
    text = text.replace("host_timeout_ms = 60000", "host_timeout_ms = 15000")
    return (
        text.replace('dir = "data"', 'dir = ["data", "%s/d"]' % point)
        if host == 1
        else text
    )


def transfer(name):
    url, _, body = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": c.file(name, os.urandom(MIB))}] * 8}
    )
    return body.get("code") or c.outcome(0, url, 40)


with Cluster(4) as c:
    point = c.dir + "/disk"
    os.mkdir(point)
    os.mkdir(point + ".behind")
    server = subprocess.Popen(["bindfs", "-f", point + ".behind", point])
    try:
        while not os.path.ismount(point):
            time.sleep(0.05)
        c.boot(configure)
        assert transfer("before") == "complete"
        if "--control" not in sys.argv:
            server.send_signal(signal.SIGSTOP)
        time.sleep(2)
        outcome, (status, answer) = (
            transfer("after"),
            c.call(1, "GET", "/v1/host", timeout=5),
        )
    finally:
        server.send_signal(signal.SIGCONT)
        for host in list(c.daemons):
            c.kill(host)
        server.terminate()
        server.wait()
finish(
    outcome == "complete" and status == 200,
    "a new coflow ended as %s, and GET /v1/host gives %s"
    % (outcome, status or answer["code"]),
)
