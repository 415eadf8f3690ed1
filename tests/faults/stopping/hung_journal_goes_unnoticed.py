#!/usr/bin/env python3
"""If "no write ends" for `host_timeout_ms`, `/healthz` gives 503 and new coflows are refused with `no_space`.

A host's only disk is frozen. It is a keeper of coflows between other hosts, so its journal's write hangs. After three host
timeouts it must say so. `--control` also sends it one flow, so that a segment's write hangs too. Needs root and a loop device.
"""

import os
import subprocess
import sys
import time

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command, check=True):
    subprocess.run(command, check=check, capture_output=True)


def configure(host, text):
    text = text.replace("host_timeout_ms = 60000", "host_timeout_ms = 8000")
    return text.replace('dir = "data"', 'dir = "%s/d"' % disk) if host == 1 else text


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    disk = c.dir + "/disk"
    os.mkdir(disk)
    run("mkfs.ext4", "-q", disk + ".image", "100M")
    run("mount", "-o", "loop", disk + ".image", disk)
    try:
        c.boot(configure)
        source = c.file("a", os.urandom(100_000))
        time.sleep(2)
        run("fsfreeze", "--freeze", disk)
        if "--control" in sys.argv:
            c.submit(0, {"flows": [{"from": 0, "to": 1, "path": source}]})
        for _ in range(24):
            url, _, _ = c.submit(0, {"flows": [{"from": 0, "to": 2, "path": source}]})
            assert c.outcome(0, url, 10) == "complete"
            time.sleep(1)
        health, host = c.call(1, "GET", "/healthz")[0], c.call(1, "GET", "/v1/host")[1]
        _, _, body = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": source}]})
    finally:
        run("fsfreeze", "--unfreeze", disk, check=False)
        for number in list(c.daemons):
            c.kill(number)
        run("umount", disk)
finish(
    health == 503 and body.get("code") == "no_space",
    "after 24 s /healthz gives %d, with %d warnings and %d coflows kept, and a new coflow is %s"
    % (
        health,
        len(host["warnings"]),
        host["kept_coflows"],
        body.get("code", "admitted"),
    ),
)
