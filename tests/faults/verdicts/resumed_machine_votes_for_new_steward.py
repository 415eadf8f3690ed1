#!/usr/bin/env python3
"""Two machines with one key and one address both vote.

Promise: P2, one verdict. membership.md says to restart a frozen machine: "Otherwise each peer that met the other refuses
it, and it stops."

Steps: three stable hosts, and a transient one that is cut off. Host 2 freezes, and a second machine takes its key and
address, with an empty disk. That and host 1 cancel a coflow while host 0 is cut off. The first machine is resumed in the
second's place. The transient host reaches it and host 0, which do not reach each other. The owner repeats its
submission there, and seals.
Expected: `cancelled` or `unavailable`. Came: `complete`.
With --control the first machine is restarted, and not resumed.
"""

import shutil

from addressed import Site, at, heal
from machines import cut, run
from pool import limits
from rig import finish
from rigs.mishaps import CONTROL, join, said

with Site(3) as c:
    c.found(limits(call_timeout_ms=5_000), only=[])
    shutil.copytree(c.home(2), c.home(3), ignore=lambda *_: ["founder"])
    bind = at(2).replace("7400", "7401")
    c.edit(3, lambda text: text.replace("[link]", f"[link]\nbind = '{bind}'"))
    for host in range(3):
        c.start(host)
    join(c, [4], transient=True)
    cut([4], [0, 1, 2])
    c.pause(2)
    run("nft", "add table ip swap")
    run("nft", "add chain ip swap out {type filter hook output priority 0;}")
    run("nft", "add rule ip swap out ip daddr 127.0.1.3 udp dport set 7401")
    c.start(3)
    assert c.settled([0, 1, 3])
    cut([0], [1, 2])
    url = c.submit(3, {"open": True})[0]
    got = [said(c.call(3, "POST", url + "/cancel"))]
    c.kill(3)
    c.pause(1)
    heal()
    cut([1], [0, 2, 4])
    cut([0], [2])
    c.wake(1)
    run("nft", "delete table ip swap")
    if CONTROL:
        c.kill(2)
        c.start(2)
    else:
        c.wake(2)
    c.call(4, "PUT", url, {"open": True})
    got.append(said(c.call(4, "POST", url + "/seal?wait_ms=3000")))
finish(
    got != ["cancelled", "complete"],
    "with the second machine the coflow is %s, and with the first %s" % tuple(got),
)
