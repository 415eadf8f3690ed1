#!/usr/bin/env python3
# Expected to fail
"""security.md: the `former` line "is useless once the list is out". So must `host.mates` be.

Rack r2 of three is replaced, and that ends. Later the power fails: host 0 stays down, and host 8 comes back with an empty disk. It must rejoin.
With --control its `host.mates` is deleted first."""

import shutil
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

with Cluster(9) as c:
    c.boot(label=lambda host: " rack=r%d" % (host // 3))
    c.save(0, 8, 100)
    for host in (6, 7, 8):
        c.kill(host)
    subprocess.run(
        [BINARY, "init", c.dir + "/addresses", "--dir", c.dir + "/c", "--root", c.root]
        + ["--gbps", "1", "--in-place", "--replace-rack", "r2"]
        + ["--old-machines-destroyed"],
        check=True,
        capture_output=True,
    )
    for host in range(6):
        assert c.call(host, "POST", "/v1/host/reload")[0] == 204
    for host in (6, 7, 8):
        shutil.rmtree(c.home(host) + "/data", ignore_errors=True)
        c.start(host)
    c.save(0, 8, 100)
    time.sleep(4)
    assert c.call(8, "GET", "/v1/host")[1]["handovers_left"] == 0

    for host in range(9):
        c.kill(host)
    shutil.rmtree(c.home(8) + "/data")
    if "--control" in sys.argv:
        subprocess.run(["rm", c.home(8) + "/host.mates"], check=True)
    for host in range(1, 9):
        c.start(host)
    time.sleep(10)
    state = c.call(8, "GET", "/v1/host")[1]
finish(
    state["peers_connected"],
    "host 8 has %d peers, and warns %s"
    % (state["peers_connected"], state.get("warnings")),
)
