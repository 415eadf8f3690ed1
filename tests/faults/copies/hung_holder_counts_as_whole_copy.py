#!/usr/bin/env python3
# Mechanism: a device that stops answering, SIGKILL
"""docs/guarantees.md: with two copies "any one host or rack may be destroyed after the verdict. The next may go once
the status has no `at_risk`." docs/copies.md: a holder that has lost a disk is repaired, or shown as `blocked`.

A complete coflow has two copies, and no source. The only disk of its receiver stops answering for good. That daemon
knows it: /healthz answers 503. The operator waits three more host timeouts, sees no `at_risk`, and destroys the other holder.
Expected: `at_risk`, until a third host has a copy. Came: the dead disk stays `whole`, nothing is copied, and the flow is lost.
With --control the disk gives errors in place of hanging, and its copy is replaced.
"""

import errno
import os
import time

from addressed import Site
from device import Device
from pool import limits, until
from rig import MIB, finish
from rigs.copies import CONTROL, holders, read, submit


def edit(host, text):
    text = limits(host_timeout_ms=8000)(host, text)
    return text.replace('dir = "data"', f'dir = "{bad.point}/d"') if host == 5 else text


def has_noticed():
    # Other coflows give it records to write.
    c.call(0, "DELETE", submit(c, [(0, 1)], size=10)[0])
    return c.call(5, "GET", "/healthz", timeout=3)[0] == 503


with Site(7) as c:
    bad = Device(c.dir + "/bad", c.dir + "/bad", 256 * MIB)
    try:
        c.found(edit)
        c.settled()
        url, data, paths = submit(c, [(0, 5)], size=3 * MIB, copies=2)
        os.unlink(paths[0])
        time.sleep(3)
        [second] = set(holders(c, url)) - {5}
        if CONTROL:
            bad.error = errno.EIO
        else:
            bad.answers.clear()
        assert until(has_noticed, 40)
        read(c, 5, url, 0, data, timeout=1)
        time.sleep(24)
        listed, risks = holders(c, url), c.call(0, "GET", url)[1].get("at_risk")
        if not risks:
            c.kill(second)
        reads = {host: read(c, host, url, 0, data, timeout=15) for host in c.daemons}
    finally:
        bad.error = 0
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    "ok" in reads.values(),
    f"holders {listed}, at_risk {risks}; then reads give {reads}",
)
