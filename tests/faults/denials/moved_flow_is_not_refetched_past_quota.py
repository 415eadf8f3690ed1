#!/usr/bin/env python3
"""docs/storage.md: bytes that are lost after the verdict get their room "before they are fetched again, even past the
quota". docs/failures.md: "An unchanged source is enough to repair a flow".

A complete coflow's only copy is moved by `drain --move`. Its new holder loses its disk while the sender is down, and
takes another coflow of the tenant. The sender returns with its source.
Expected: the read gives the bytes. Came: `unavailable`, for as long as the quota is in use.
With --control nothing is moved, and the first receiver loses its disk.
"""

import os
import sys

from addressed import Site
from rig import MIB, finish

TOKEN = "t" * 20

with Site(6) as c:
    tenant = f'\n[[tenants]]\nname = "a"\ntoken = "{TOKEN}"\nroots = ["{c.root}"]\nmax_bytes = {10 * MIB}\n'
    c.found(lambda _, text: text + tenant)
    c.settled()
    data = os.urandom(6 * MIB)
    path = c.file("f", data)

    def send(sender, receiver):
        flows = [{"from": sender, "to": receiver, "path": path}]
        url = c.submit(receiver, {"flows": flows}, token=TOKEN)[0]
        assert c.outcome(receiver, url, 30) == "complete"
        return url

    url = send(0, 1)
    if "--control" not in sys.argv:
        assert c.command(1, "drain", "--move", "--wait")
        assert c.command(1, "drain", "--cancel")
        c.settled()
    holder = c.call(0, "GET", url + "/flows")[1]["receivers"][0]["host"]
    c.kill(0)
    c.kill(holder)
    c.wipe(holder)
    c.start(holder)
    c.settled(seconds=10)
    send(holder, holder)
    c.start(0)
    c.settled()
    reads = [c.check(holder, url, data) for _ in range(2)]
finish(
    reads[-1] == "ok",
    f"with the source in place, reads on the only holder give {reads}",
)
