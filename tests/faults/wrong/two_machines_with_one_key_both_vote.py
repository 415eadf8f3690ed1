#!/usr/bin/env python3
"""P2, P5: one verdict. Host 2 of three is paused, and a second machine starts with its key at another address.

That one and host 1 admit a coflow and cancel it. The first machine then wakes beside host 0, and a transient host that was cut off with it submits that ID.
It runs for a cluster that has never changed, whose second machine also has the `founder` file, and for one that has.
"""

import shutil
from pathlib import Path

from addressed import Site, at, heal
from machines import cut
from pool import limits
from rig import finish


def verdicts(has_changed):
    heal()
    with Site(3) as c:
        c.found(limits(call_timeout_ms=3000), only=[])
        shutil.copytree(c.home(2), c.home(3))
        hosts = Path(c.dir, "c/hosts.txt").read_text()
        Path(c.home(3), "hosts.txt").write_text(hosts.replace(at(2), at(3)))
        c.edit(3, lambda text: text.replace("../hosts.txt", "hosts.txt"))
        for host in range(3):
            c.start(host)
        if has_changed:
            c.machine(4, c.token(), [0], transient=True)
            c.start(4)
        assert c.settled()
        client = 4 if has_changed else 2
        cut([2, 4], [0, 1, 3])
        c.pause(2)
        c.start(3)
        assert c.settled([0, 1, 3])
        heal()
        cut([0, 2, 4], [1, 3])
        url = c.submit(3, {"open": True})[0]
        cancelled = c.call(3, "POST", url + "/cancel")[1].get("state")
        c.wake(2)
        c.call(client, "PUT", url, {"open": True})
        c.call(client, "POST", url + "/seal")
        recorded = c.membership(1)["hosts"][2]["address"]
        return cancelled, c.outcome(client, url, 1) == "complete", recorded


got = [verdicts(has_changed) for has_changed in (False, True)]
finish(got == [("failed", False, at(3))] * 2, f"cancelled, also complete, at: {got}")
