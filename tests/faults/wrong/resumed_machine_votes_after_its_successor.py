#!/usr/bin/env python3
"""P5: host 2 of three is paused, and a second machine runs with its key at its very address, and cancels a coflow with host 1.

The first is then resumed in its place, beside host 0. It has missed that vote, and must not complete the same ID.
"""

import shutil

from addressed import Site, at, heal
from machines import cut, run
from pool import limits
from rig import finish

with Site(3) as c:
    c.found(limits(call_timeout_ms=3000), only=[])
    shutil.copytree(c.home(2), c.home(3), ignore=lambda *_: ["founder"])
    bind = at(2).replace("7400", "7401")
    c.edit(3, lambda text: text.replace("[link]", f"[link]\nbind = '{bind}'"))
    for host in range(3):
        c.start(host)
    assert c.settled()
    c.pause(2)
    run("nft", "add table ip swap")
    run("nft", "add chain ip swap out {type filter hook output priority 0;}")
    run("nft", "add rule ip swap out ip daddr 127.0.1.3 udp dport set 7401")
    c.start(3)
    assert c.settled([0, 1, 3])
    cut([0], [1, 2])
    url = c.submit(3, {"open": True})[0]
    assert c.call(3, "POST", url + "/cancel")[1]["state"] == "failed"
    c.kill(3)
    c.kill(1)
    run("nft", "delete table ip swap")
    heal()
    c.wake(2)
    c.call(0, "PUT", url, {"open": True})
    c.call(0, "POST", url + "/seal")
    got, warnings = c.outcome(0, url, 1), c.info(2)["warnings"]
is_fenced = got == "unavailable" and "has met another machine" in str(warnings)
finish(
    is_fenced, f"the cancelled coflow is {got}, and the first machine warns {warnings}"
)
