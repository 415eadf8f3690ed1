#!/usr/bin/env python3
# Expected to fail
"""A second machine starts with the key of host 2, which is running. Its peers refuse it, so it can serve no call.

`/healthz` must not say that it is serving.
"""

import shutil
from pathlib import Path

from addressed import Site, at
from pool import until
from rig import finish


def health():
    return c.call(3, "GET", "/healthz")[0]


with Site(3) as c:
    c.found(only=[])
    shutil.copytree(c.home(2), c.home(3), ignore=lambda *_: ["founder"])
    hosts = Path(c.dir, "c/hosts.txt").read_text()
    Path(c.home(3), "hosts.txt").write_text(hosts.replace(at(2), at(3)))
    c.edit(3, lambda text: text.replace("../hosts.txt", "hosts.txt"))
    for host in range(3):
        c.start(host)
    assert c.settled()
    c.spawn(3)
    assert until(lambda: "the same key" in str(c.info(3)), 60)
    until(lambda: health() != 200, 3)
    status, peers = health(), c.info(3).get("peers_connected")
finish(status != 200, f"/healthz gives {status} on a machine with {peers} peers")
