#!/usr/bin/env python3
"""guarantees.md: a power cut of every host needs no operator, whatever single losses of disks came before it.

Steps: three keepers have disks a, b and c, and an open coflow. Each in turn loses the journal of b. Then each in turn
loses c: one as it runs, and the others at a restart. Every dead disk stays listed. All hosts are then killed, and started.
Expected: the coflow can be sealed. With --control no disk is lost.
"""

import glob
import os
import sys
import time

from device import Image
from pool import limits, until
from rig import finish
from rigs.mishaps import said
from rigs.second_disk import SecondDisk

TIMEOUT_S, HOSTS = 4, range(3)


def rest(c):
    """A host stops awaiting a journal once it has done without it for a host timeout, which nothing shows."""
    assert c.settled()
    time.sleep(2 * TIMEOUT_S + 3)


with SecondDisk(3) as c:
    c.found(limits(call_timeout_ms=5000, host_timeout_ms=TIMEOUT_S * 1000), only=[])
    third = [Image(f"{c.home(it)}/c.img", f"{c.home(it)}/c", 96) for it in HOSTS]
    for host in HOSTS:
        c.start_with(host, "abc")
    assert c.settled()
    c.token()  # Ends the founders' hour.
    assert c.settled()
    url = c.submit(0, {"open": True})[0]
    assert until(lambda: said(c.call(0, "PUT", url, {"open": True})) == "open", 60)
    if "--control" not in sys.argv:
        for host in HOSTS:
            c.stop(host)
            for path in glob.glob(c.home(host) + "/b/d/segment-journal-*"):
                os.unlink(path)
            c.start(host)
            rest(c)
        for host in HOSTS:
            if host:
                c.stop(host)
            third[host].detach()
            if host:
                c.start(host)
            rest(c)
    for host in HOSTS:
        c.kill(host)
    for host in HOSTS:
        c.start(host)
    until(lambda: c.outcome(0, url, 0) == "open", 30)
    sealed = c.call(0, "POST", url + "/seal?wait_ms=10000")
finish(said(sealed) == "complete", f"after the power cut, the seal gives {sealed}")
