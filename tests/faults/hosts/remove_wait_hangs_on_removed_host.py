#!/usr/bin/env python3
"""`tagflow hosts remove HOST... --wait` never returns if it is run on one of those hosts.

Promise (membership.md): "Removes hosts for good, live or dead. `--wait` returns once the groups have moved".

Steps: seven stable hosts, default settings and no fault. Hosts 6, 5 and 4 are removed in turn, each by the command on
that host. With --control it is run on host 0.

Expected: the command ends when the groups have moved. Came: the others show no group left to move within seconds,
and the command waits for ever."""

import subprocess
import sys

from addressed import Site
from pool import until
from rig import BINARY, finish

hung = {}
with Site(7) as c:
    c.found()
    assert c.settled()
    for host in 6, 5, 4:
        at = 0 if "--control" in sys.argv else host
        words = "hosts", "remove", str(host), "--wait"
        command = subprocess.Popen(
            [BINARY, *words, "--socket", c.home(at) + "/api.sock"]
        )
        assert until(lambda: c.info(host)["has_left"], 60)
        assert c.settled(range(host))
        if not until(lambda: command.poll() is not None, 15):
            hung[host] = c.membership(at)["groups_to_move"]
            command.kill()
        c.stop(host)
finish(
    not hung,
    "15 s after all groups had moved, %d of 3 commands still waited. The groups that they waited for, by host: %s"
    % (len(hung), hung),
)
