#!/usr/bin/env python3
"""operating.md, "Replace keys": a host that was down meanwhile gets `before-finish.key` and the new list. It must then rejoin and serve its flows."""

import os
import shutil
import time

import rig
from addressed import Site
from machines import run
from pool import limits, until
from rig import finish

with Site(4) as c:
    c.found(limits(call_timeout_ms=4000))
    time.sleep(2)
    url, data = c.save(0, 3, 100)
    c.stop(3)
    for step in "add", "switch", "finish":
        run(rig.BINARY, "rekey", step, "--dir", c.dir + "/c")
        for h in c.daemons:
            assert (said := c.call(h, "POST", "/v1/host/reload"))[0] == 204, said
        time.sleep(2)
    if os.path.exists(both := c.home(3) + "/before-finish.key"):
        shutil.copy(both, c.home(3) + "/host.key")
    c.spawn(3)
    until(lambda: c.check(3, url, data) == "ok", 40)
    got = c.check(3, url, data)
    finish(got == "ok", f"its flow gives {got}; {c.info(3).get('warnings')}")
