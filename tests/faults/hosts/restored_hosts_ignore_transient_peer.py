#!/usr/bin/env python3
"""docs/operating.md, on a restored host: "It votes once a peer that was not restored answers."

The three stable hosts are restored from files. A transient host with the same membership runs throughout, and was not restored.

Expected: the flows can be read. Came: every call answers `unavailable`, and says to start a host that is no copy.
`--control` has that peer join as a stable host.
"""

import sys

from pool import limits, until
from rig import finish
from rigs.operating import Site, sh

with Site(3) as c:
    c.boot(limits(call_timeout_ms=3000))
    c.join(100, 0, transient="--control" not in sys.argv)
    assert until(lambda: c.membership(0)["groups_to_move"] == 0, 30) and c.settles()
    saved = c.save(0, 1, 10_000)
    for host in range(3):
        c.stop(host)
        sh(f"cd {c.home(host)} && cp -a data backup && rm -r data && mv backup data")
    for host in range(3):
        c.start(host)
    until(lambda: c.check(1, *saved) == "ok", 20)
    read, status = c.check(1, *saved), c.call(0, "GET", saved[0])[1]
finish(
    read == "ok",
    f"the read gives {read}, and the status {status.get('message') or status['state']}",
)
