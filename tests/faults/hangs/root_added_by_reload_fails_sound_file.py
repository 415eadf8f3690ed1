#!/usr/bin/env python3
"""A tenant's root that a reload adds inside a bind mount must not fail a sound file after a missed call.

Promise (B6; docs/sources.md): a restart costs time.
Steps: the host's root is a bind mount, as in a container. A reload adds a tenant whose root is an old directory in it.
Later the sender restarts, and misses that tenant's first call. No file, directory or mount changes.
With --control the tenant is there from the start. With --pause the sender is only paused.
"""

import os
import subprocess
import sys
import time

from addressed import Site
from rig import UNBOUND, finish

CONTROL, PAUSE, TOKEN = "--control" in sys.argv, "--pause" in sys.argv, "t" * 20

with Site(4) as c:
    os.mkdir(c.dir + "/volume")
    subprocess.run(["mount", "--bind", c.dir + "/volume", c.root], check=True)
    path = c.file("team/part", data := os.urandom(5000))
    tenant = (
        f'\n[[tenants]]\nname = "team"\ntoken = "{TOKEN}"\nroots = ["{c.root}/team"]\n'
    )
    c.found(lambda _, text: text + tenant * CONTROL)
    assert c.settled()
    for host in range(4):
        c.edit(host, lambda text: text + tenant * (not CONTROL))
        assert c.call(host, "POST", "/v1/host/reload")[0] == 204
    # So that the reload is plainly older than the call.
    time.sleep(2)
    c.pause(3) if PAUSE else c.stop(3)
    flow = {"from": 3, "to": 1, "path": path}
    url, status, answer = c.submit(0, {"flows": [flow]}, UNBOUND, token=TOKEN)
    assert status == 202, answer
    c.wake(3) if PAUSE else c.start(3)
    got = c.outcome(0, url, 20), c.check(1, url, data)
    subprocess.run(["umount", "--lazy", c.root], check=True)
finish(got == ("complete", "ok"), f"the coflow and its read give {got}")
