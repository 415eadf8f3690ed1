#!/usr/bin/env python3
# Mechanism: fault switches
"""P2: a coflow is reported complete or failed, "and never both". P5: a fault "may cost time, never a right answer".

A cluster of one host has two disks, and one open and one complete coflow. While the second disk fails, the first coflow completes, the other is
released, and a third completes. The host then starts with only the second disk. No call may answer as if none of that had happened, and
issued IDs must go on. Once the first disk is mounted, all must answer. With --control it starts with both. Needs root, for tmpfs.
"""

import os
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def complete(url=None):
    url = url or "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
    c.call(0, "PUT", url, manifest)
    assert c.outcome(0, url, 20) == "complete"
    return url


def answers():
    calls = [
        ("POST", opened + "/cancel"),
        ("GET", released),
        ("PUT", later, {"open": True}),
    ]
    bodies = [c.call(0, *call)[1] for call in calls]
    return [
        body.get("code") or ("released" if body["released"] else body["state"])
        for body in bodies
    ], bodies[0].get("message", "")


run("ip", "link", "set", "lo", "up")
RIGHT = ["complete", "released", "conflict"]
with Cluster(1) as c:
    script = '#!/bin/sh\nexec "%s" "$@" --fault-switches\n' % BINARY
    switched = c.file("../switched", script.encode())
    os.chmod(switched, 0o755)
    first, second = disks = [c.dir + "/a", c.dir + "/b"]
    try:
        for disk in disks:
            os.mkdir(disk)
            os.mkdir(disk + ".device")
            run("mount", "-t", "tmpfs", "disk", disk + ".device")
            run("mount", "--bind", disk + ".device", disk)
        both = 'dir = ["%s/d", "%s/d"]' % tuple(disks)
        c.boot(
            lambda host, text: text.replace('dir = "data"', both).replace(
                "call_timeout_ms = 20000", "call_timeout_ms = 3000"
            ),
            executable=switched,
        )
        manifest = {"flows": [{"from": 0, "to": 0, "path": c.file("a", b"data")}]}
        opened, released = c.submit(0, {"open": True})[0], complete()
        time.sleep(2)
        os.makedirs(second + "/d/faults", exist_ok=True)
        open(second + "/d/faults/fail-writes", "w").close()
        time.sleep(0.5)
        assert c.call(0, "POST", opened + "/seal")[0] == 200
        assert c.outcome(0, opened, 20) == "complete"
        assert c.call(0, "DELETE", released)[0] == 200
        later = complete()
        c.kill(0)

        if "--control" not in sys.argv:
            run("umount", first)
        c.start(0)
        away, message = answers()
        complete()
        if "--control" not in sys.argv:
            run("mount", "--bind", first + ".device", first)
        for _ in range(10):
            back = answers()[0]
            if "unavailable" not in back:
                break
    finally:
        subprocess.run(
            ["umount", "--lazy", *disks, *[d + ".device" for d in disks]], check=False
        )
waits = away == ["unavailable"] * 3 and first in message
finish(
    (waits or away == RIGHT) and back == RIGHT,
    "a cancel of a complete coflow, a look at a released one and a second use of an ID give %s, and with the disk back %s. %s"
    % (away, back, message),
)
