#!/usr/bin/env python3
"""docs/membership.md: a drain lasts "even after a restart, until drain --cancel".

A host is drained without `--wait`, and gets a second disk. At that restart its first disk is not mounted.

Expected: it saves no flow meanwhile, and refuses the coflow once the disk is back. Came: it takes them until that disk is back.

--control has the first disk mounted in time. With --wait the drain is `--move --wait`. Either must outlast one more restart.
"""

import sys

from pool import until
from rig import finish
from rigs.second_disk import SecondDisk


def answer():
    codes = []
    ask = lambda: codes.append(c.submit(1, {"flows": flows})[2].get("code"))
    until(lambda: ask() or codes[-1] != "unavailable", 60)
    return codes[-1]


with SecondDisk(4 if "--wait" in sys.argv else 3) as c:
    old = c.found_on_a()
    assert c.command(
        0, "drain", *(["--move", "--wait"] if "--wait" in sys.argv else [])
    )
    c.stop(0)
    "--control" in sys.argv or old[0].detach()
    c.start_with(0, "ab")
    flows = [{"from": 1, "to": 0, "path": c.file("x", b"x")}]
    c.settled(seconds=3)
    url = c.submit(1, {"flows": flows})[0]
    meanwhile = c.outcome(1, url, 2)
    "--control" in sys.argv or old[0].mount()
    assert c.settled()
    codes = [answer()]
    first = c.outcome(1, url, 30)
    c.stop(0)
    c.start(0)
    assert c.settled()
    codes.append(answer())
finish(
    "complete" not in (meanwhile, first) and set(codes) == {"draining"},
    f"a coflow to the drained host is {meanwhile} and then {first}. The next two get {codes}",
)
