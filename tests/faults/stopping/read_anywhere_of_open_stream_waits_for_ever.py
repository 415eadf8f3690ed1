#!/usr/bin/env python3
"""A read anywhere of an open independent coflow's saved batch, whose receiver is dead, must give host_lost after the host timeout."""

import os
import time

from addressed import Site
from rig import finish
from streams import Stream

with Site(3) as c:
    c.found(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 4000"
        )
    )
    for host in 3, 4:
        c.machine(host, c.token(), [0], True)
        c.start(host)
    c.settled()
    s = Stream(c)
    s.add(0, [(1, 3, c.file("a", os.urandom(5000)))])
    assert s.fate(0) == "saved"
    c.kill(3)
    start = time.time()
    got = c.call(4, "GET", s.url + "/flows/0/0?anywhere=true", timeout=40)[1]["code"]
finish(got == "host_lost", f"{got}, after {time.time() - start:.0f} s")
