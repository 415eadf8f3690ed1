#!/usr/bin/env python3
"""Two handed-over copies of a failed coflow lack different flows, and one denies those that the other has.

Promise: api.md, "Saved flows can be read until the release, even those of a failed coflow." copies.md: other hosts
"answer `wrong_host`, and name a live holder if there is one".

Steps: host 3 has a cancelled coflow's flows on two disks. It begins to leave without the first disk, and goes on after a
restart without the second. It then dies, and is removed. Each flow is asked for at each host, following `wrong_host`.
Expected: every flow that a live host serves is found, or `unavailable`. Came: `cancelled`, as for a flow that was never saved.
With --control the restart has both disks. It needs root.
"""

import os
import time

from addressed import Site
from device import run
from pool import limits
from rig import MIB, finish
from rigs.mishaps import CONTROL, join, read

with Site(3) as c:
    c.found(limits(host_timeout_ms=8_000))
    join(c, [3, 4], transient=True)
    c.kill(3)
    disks = [f"{c.home(3)}/{it}" for it in "ab"]
    for disk in disks:
        run("mount", "--mkdir", "-t", "tmpfs", "none", disk + ".device")
        run("mount", "--mkdir", "--bind", disk + ".device", disk)
    c.start_on(*(it + "/d" for it in disks), host=3)
    c.settled()
    url, flows = (
        c.submit(0, {"open": True})[0],
        [os.urandom(MIB // 4) for _ in range(13)],
    )
    for batch, data in enumerate(flows):
        flow = {"from": 1, "to": 3, "path": c.file(str(batch), data)}
        c.call(0, "PUT", f"{url}/batches/{batch}", {"flows": [flow]})
        assert read(c, 3, url, data, batch) == "ok"
    c.call(0, "POST", url + "/cancel")
    time.sleep(2)
    c.kill(3)
    run("umount", disks[0])
    c.start(3)
    c.command(3, "leave", seconds=6)
    c.kill(3)
    run("mount", "--bind", disks[0] + ".device", disks[0])
    if not CONTROL:
        run("umount", disks[1])
    c.start(3)
    c.command(3, "leave", seconds=10)
    c.kill(3)
    c.command(0, "hosts", "remove", 3)
    time.sleep(5)
    got = [
        {host: read(c, host, url, data, batch) for host in c.daemons}
        for batch, data in enumerate(flows)
    ]
is_denied = lambda it: (
    "ok" in it.values() and not {*it.values()} <= {"ok", "unavailable"}
)
denied = {batch: it for batch, it in enumerate(got) if is_denied(it)}
served = sum("ok" in it.values() for it in got)
finish(
    not denied,
    f"live hosts serve {served} of 13 flows, and {len(denied)} of those are denied: {denied}",
)
