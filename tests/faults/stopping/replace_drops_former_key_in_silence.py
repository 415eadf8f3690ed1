#!/usr/bin/env python3
"""After `init --replace`, work placed on the new machine "before the list is out waits, and does not fail".

The operator's copy of `cluster/` has come out of version control, so the dead host's key there has mode 644, inside a private directory.
`init --replace` must keep the promise, or else refuse or warn. With --control the key has mode 600."""

import os
import shutil
import socket
import subprocess
import sys
import time

from rig import BINARY, Cluster, bind_below_ephemeral, finish

with Cluster(6) as c:

    def edit(host, text):
        shutil.copy(c.dir + "/c/hosts.txt", c.home(host))
        return text.replace("../hosts.txt", "hosts.txt").replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 5000"
        )

    c.boot(edit)
    manifest = {"flows": [{"from": 0, "to": 5, "path": c.file("a", b"work")}]}
    assert c.outcome(0, c.submit(0, manifest)[0], 20) == "complete"
    c.kill(5)
    shutil.rmtree(c.home(5) + "/data")
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        bind_below_ephemeral(probe)
        lines = open(c.dir + "/addresses").readlines()[:5] + [
            "127.0.0.1:%d\n" % probe.getsockname()[1]
        ]
    with open(c.dir + "/addresses", "w") as out:
        out.writelines(lines)
    if "--control" not in sys.argv:
        os.chmod(c.home(5) + "/host.key", 0o644)
    init = subprocess.run(
        [
            BINARY,
            "init",
            c.dir + "/addresses",
            "--dir",
            c.dir + "/c",
            "--root",
            c.root,
            "--gbps",
            "1",
            "--in-place",
            "--old-machines-destroyed",
            "--replace",
            "5",
        ],
        capture_output=True,
        text=True,
        check=False,
    )
    if "host.key" in init.stderr:
        finish(True, "init says: " + init.stderr)
    shutil.copy(c.dir + "/c/hosts.txt", c.home(5))
    c.start(5)
    url = c.submit(0, manifest)[0]
    time.sleep(10)
    for host in range(5):
        shutil.copy(c.dir + "/c/hosts.txt", c.home(host))
        assert c.call(host, "POST", "/v1/host/reload")[0] == 204
    outcome = c.outcome(0, url, 20)
finish(
    outcome == "complete",
    "init said nothing, and work placed on the replacement gives %s" % outcome,
)
