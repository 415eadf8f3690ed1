#!/usr/bin/env python3
# Mechanism: SIGKILL
"""docs/copies.md: "A coflow's only sender is the last choice for a single copy, which would die there with its sources."

Host 1 sends 30 open coflows to host 3, which leaves. Five other idle hosts could take the flows. The coflows are
sealed and complete. Host 1 is then destroyed with its sources.
Expected: every flow can be read, as it could if host 3 had stayed. Came: about one in six was moved to host 1, and is lost.
With --control the coflows are sealed before host 3 leaves.
"""

import os

from addressed import Site
from pool import limits
from rig import finish
from rigs.copies import CONTROL, read, submit


def seal_all():
    for url, _, _ in coflows:
        c.call(0, "POST", url + "/seal")
    assert {c.outcome(0, it[0], 40) for it in coflows} == {"complete"}


with Site(7) as c:
    c.found(limits(host_timeout_ms=12000))
    c.settled()
    coflows = [submit(c, [(1, 3)], open=True) for _ in range(30)]
    assert {read(c, 3, url, 0, data) for url, data, _ in coflows} == {"ok"}
    if CONTROL:
        seal_all()
    assert c.command(3, "leave")
    c.kill(3)
    seal_all()
    c.kill(1)
    c.wipe(1)
    lost = 0
    for url, data, paths in coflows:
        os.unlink(paths[0])
        lost += all(read(c, host, url, 0, data) != "ok" for host in c.daemons)
finish(lost == 0, f"{lost} of 30 complete coflows died with their only sender")
