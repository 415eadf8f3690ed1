#!/usr/bin/env python3
"""P5: a transient host confirms no restored voter, since it may have missed the cluster's growth.

The three stable hosts are restored from files, while a transient host runs throughout. Calls must answer `unavailable` and name
`restore accept`, after which the flow can be read. `--control` has that peer join as a stable host, and needs no operator.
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
    if "--control" not in sys.argv:
        assert not until(lambda: c.outcome(0, saved[0], 0) != "unavailable", 8)
        assert "restore accept" in c.call(0, "GET", saved[0])[1]["message"]
        c.restore("accept")
        c.must(0, "reload")
    until(lambda: c.check(1, *saved) == "ok", 20)
    read, status = c.check(1, *saved), c.call(0, "GET", saved[0])[1]
finish(
    read == "ok",
    f"the read gives {read}, and the status {status.get('message') or status['state']}",
)
