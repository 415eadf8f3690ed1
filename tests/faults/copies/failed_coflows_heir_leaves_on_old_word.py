#!/usr/bin/env python3
# Mechanism: the store's files, SIGKILL
"""docs/copies.md, invariant 7: "A leaving host stays until live holders have all that it sent and holds."
Invariant 6: "... since an index proves nothing about the bytes."

A failed coflow has one saved flow on host 4. A `drain --move` copies it, and is cancelled. Both copies stay.
(a) A bit flips in host 4's copy, which is the older, and the other holder leaves.
(b) The other holder is destroyed, and a second later host 4 leaves.
Expected: the host that goes, which has the last sound copy, first hands it over. Came: it is let go at once, on
the other holder's old report, and the flow is lost.
With --control the damage is found, or the death noticed, before the host is told to go.
"""

import time

from addressed import Site
from pool import until
from rig import finish
from rigs.copies import CONTROL, flip, holders, read, submit


def run(case):
    with Site(4) as c:
        c.found()
        c.settled()
        # Only transient hosts are left to take the copy, so no vote has to move.
        token = c.token()
        for name in range(4, 8):
            c.machine(name, token, [0], transient=True)
            c.start(name)
            assert until(
                lambda n=name: c.info(n).get("host") == n and c.info(n)["epoch"], 10
            )
        url, data, _ = submit(c, [(1, 4)], open=True)
        late = {"from": 1, "to": 4, "path": c.root + "/never", "late": True}
        assert c.call(0, "PUT", url + "/batches/1", {"flows": [late]})[0] == 200
        assert read(c, 4, url, 0, data) == "ok"
        c.call(0, "POST", url + "/cancel")
        for host in range(4):
            c.command(host, "drain")
        assert c.command(4, "drain", "--move", "--wait")
        time.sleep(2)
        [heir] = set(holders(c, url)) - {4}
        if case == "a":
            flip(c, 4, data[0])
            assert c.command(4, "drain", "--cancel")
            if CONTROL:
                read(c, 4, url, 0, data)
                time.sleep(2)
            goes = heir
        else:
            c.kill(heir)
            c.wipe(heir)
            assert c.command(4, "drain", "--cancel")
            time.sleep(10 if CONTROL else 1)
            goes = 4
        assert read(c, goes, url, 0, data) == "ok"
        assert c.command(goes, "leave")
        c.kill(goes)
        return sorted({read(c, host, url, 0, data) for host in c.daemons})


reads = {case: run(case) for case in "ab"}
finish(
    all("ok" in it for it in reads.values()), f"the hosts that are left give {reads}"
)
