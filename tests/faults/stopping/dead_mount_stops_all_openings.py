#!/usr/bin/env python3
"""A source that hangs "stops no other (up to 16 stuck on a device, 64 in all)".

Two FUSE mounts of a sender stop answering, and eight coflows name a file on each. All sixteen are released. The next coflow
sends another user's file from a sound local disk, and must complete within 30 s. The daemon has the packaged unit's
capabilities. `--control` has one coflow fewer. Needs root and `bindfs`.
"""

import ctypes
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def submit(path):
    return c.submit(2, {"flows": [{"from": 0, "to": 1, "path": path}]})[0]


def drop_capabilities():
    """Keeps CAP_DAC_READ_SEARCH and CAP_LEASE."""
    for capability in set(range(41)) - {2, 28}:
        ctypes.CDLL(None).prctl(24, capability, 0, 0, 0)


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Cluster(4) as c:
    good, servers, points = (
        c.file("good", b"x" * 1000),
        [],
        [c.root + "/m0", c.root + "/m1"],
    )
    os.chown(good, 4242, 4242)
    try:
        for point in points:
            os.mkdir(point)
            c.file(os.path.basename(point) + ".behind/source", b"y" * 1000)
            servers.append(subprocess.Popen(["bindfs", "-f", point + ".behind", point]))
            while not os.path.ismount(point):
                time.sleep(0.05)
        c.boot(preexec_fn=drop_capabilities)
        assert c.outcome(2, submit(good), 10) == "complete"
        for server in servers:
            server.send_signal(signal.SIGSTOP)
        paths = [point + "/source" for point in points] * 8
        with ThreadPoolExecutor(16) as pool:
            stuck = list(
                pool.map(submit, paths[1:] if "--control" in sys.argv else paths)
            )
        assert all(c.call(2, "DELETE", url)[0] < 300 for url in stuck)
        url = submit(good)
        end, holdups = c.outcome(2, url, 30), c.call(2, "GET", url)[1].get("holdups")
        health, warnings = (
            c.call(0, "GET", "/healthz")[0],
            c.call(0, "GET", "/v1/host")[1].get("warnings"),
        )
    finally:
        for server in servers:
            server.send_signal(signal.SIGCONT)
        for host in list(c.daemons):
            c.kill(host)
        for server in servers:
            server.terminate()
            server.wait()
finish(
    end == "complete",
    "the sound disk's coflow is %s with holdups %s; /healthz gives %s, with warnings %s"
    % (end, holdups, health, warnings),
)
