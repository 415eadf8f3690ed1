#!/usr/bin/env python3
"""docs/copies.md: a leaving host stays until its flows are moved, and "a flow on a missing or faulty disk is not lost for good".

A transient host gets back a second disk, which has none of its flows. At that restart its first disk is not mounted, and the steward of its complete
coflows is paused. It is drained and told to leave, both before the disk is mounted and after.

Expected: it waits for the disk and the steward. Came: it leaves at once, with the only copies.

A host that has lost records stays for a host timeout in any case. --outwait makes its own so short that it passes during the first command.
"""

import sys

from pool import limits, until
from rig import finish
from rigs.second_disk import SecondDisk


def may_stop():
    commands = ["drain", "--wait"], ["drain", "--move", "--wait"], ["leave"]
    return any(c.command(0, *command, seconds=1) for command in commands)


with SecondDisk(4) as c:
    old = c.found_on_a()
    assert c.command(1, "hosts", "transient", 0, "--wait")
    assert c.settled()
    c.outdate_b(0)
    saved = [c.save(1, 0, 50_000) for _ in range(4)]
    c.stop(0)
    c.mend_b(0)
    old[0].detach()
    if "--outwait" in sys.argv:
        c.edit(0, lambda text: limits(host_timeout_ms=1000)(0, text))
    c.pause(1)
    c.start_with(0, "ab")
    assert until(lambda: c.info(0).get("epoch"), 60)
    if not (early := may_stop()):
        old[0].mount()
        c.await_disks(0)
        # It rightly may if another steward has taken over, and has moved the flows.
        early = may_stop()
    early and c.stop(0)
    c.wake(1)
    if not early:
        assert until(lambda: c.command(0, "leave"), 120)
        c.stop(0)
    read = lambda url: c.call(2, "GET", url + "/flows/0/0?anywhere=true")[1]
    good = until(lambda: all(read(url) == data for url, data in saved), 30)
finish(
    good,
    f"the host went before the steward woke: {early}. Its flows can be read: {good}",
)
