#!/usr/bin/env python3
# Mechanism: SIGKILL
"""docs/guarantees.md: "With two copies, the sources and any one host or rack may be destroyed after the verdict."

Six stable hosts are in three racks. An open coflow with two copies goes to a transient host. That host restarts in
another rack, which the cluster follows (docs/membership.md), and that is the rack of the second copy. Ten seconds later
the coflow is sealed. At `complete` the source is deleted, and that one rack is destroyed.
Expected: the verdict waits for a copy in another rack, and the flow survives. Came: it is lost.
With --control the host restarts in the rack that it had.
"""

import os
import re
import time

from addressed import Site
from pool import limits
from rig import MIB, finish
from rigs.copies import CONTROL, holders, read, submit


def slow(host, text):
    return re.sub(
        r"(?m)^gbps = .*", "gbps = 0.1", limits(host_timeout_ms=12000)(host, text)
    )


with Site(6) as c:
    c.found(slow, label=lambda host: " rack=r%d" % (host % 3))
    c.settled()
    c.machine(6, c.token(), [0, 1, 2], transient=True, extra="rack = 'r0'")
    c.start(6)
    c.settled()
    url, data, paths = submit(c, [(0, 6)], size=20 * MIB, open=True, copies=2)
    assert read(c, 6, url, 0, data) == "ok"
    [second] = set(holders(c, url)) - {6}
    rack = 0 if CONTROL else second % 3
    c.stop(6)
    c.edit(6, lambda text: text.replace("rack = 'r0'", f"rack = 'r{rack}'"))
    c.start(6)
    time.sleep(10)
    c.settled()
    owner = (rack + 1) % 3
    status = c.call(owner, "POST", url + "/seal?wait_ms=30000")[1]
    assert status["state"] == "complete", status
    os.unlink(paths[0])
    for host in (6, rack, rack + 3):
        c.kill(host)
    got = read(c, owner, url, 0, data, anywhere=True, timeout=50)
finish(
    got == "ok",
    f"complete with at_risk {status.get('at_risk')}; without rack r{rack} the read gives {got}",
)
