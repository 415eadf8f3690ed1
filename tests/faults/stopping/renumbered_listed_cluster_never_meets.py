#!/usr/bin/env python3
"""membership.md: a host that "starts at another address": "the cluster follows". Hosts from `init` are stopped, get new addresses in hosts.txt, and start."""

import time

from addressed import Site
from pool import limits, until
from rig import finish

with Site(3) as c:
    c.found(limits(call_timeout_ms=4000))
    time.sleep(2)
    url, data = c.save(0, 1, 100)
    path = c.dir + "/c/hosts.txt"
    for h in range(3):
        c.stop(h)
    text = open(path).read().replace("127.0.1.", "127.0.2.")
    open(path, "w").write(text)
    for h in range(3):
        c.spawn(h)
    until(lambda: c.check(1, url, data) == "ok", 40)
    got = c.check(1, url, data)
    finish(got == "ok", f"a saved flow gives {got}; {c.info(1).get('warnings')}")
