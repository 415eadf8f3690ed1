#!/usr/bin/env python3
"""P2, P5: most founders of a grown cluster get empty disks, and copies of their `founder` files. The others are paused.

They must neither deny a complete coflow nor take a new one. With a copy that is over an hour old, that holds even if they are cut off.
"""

import time
from pathlib import Path

from addressed import Site, heal
from machines import cut
from pool import limits, until
from rig import finish, new_id


def answers(founders, lost, is_old):
    with Site(founders) as c:
        c.found(limits(call_timeout_ms=2000), only=[])
        kept = Path(c.home(0), "founder").read_text().split()
        for host in range(founders):
            c.start(host)
        token, joined = c.token(), range(founders, 6)
        for host in joined:
            c.machine(host, token, [0])
            c.start(host)
        assert c.settled()
        url, _ = c.save(4, 5, 100)
        if is_old:
            kept[1:2] = [str(time.time() - 3700) for _ in kept[1:2]]
            cut(range(founders), joined)
        for host in range(lost, founders):
            c.pause(host)
        for host in range(lost):
            c.kill(host)
            c.wipe(host)
            Path(c.home(host), "founder").write_text(" ".join(kept))
        for host in range(lost):
            c.spawn(host)
        assert until(lambda: all("host" in c.info(it) for it in range(lost)), 30)
        old = c.outcome(0, url, 0)
        issued = c.call(0, "POST", "/v1/ids", timeout=2)[1].get("id", new_id())
        new = c.call(0, "PUT", "/v1/coflows/" + issued, {"open": True})[1]
        heal()
        return old, new.get("code") or new["state"]


got = [answers(*case) for case in ((1, 1, False), (3, 2, False), (1, 1, True))]
finish(got == [("unavailable",) * 2] * 3, f"the old coflow and a new one: {got}")
