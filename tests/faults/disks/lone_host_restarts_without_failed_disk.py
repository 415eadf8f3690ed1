#!/usr/bin/env python3
"""storage.md: a disk that failed while the daemon ran is not awaited, unless a later start may have had only that disk.

Steps: a lone host has disks a and b, and an open coflow. b is unmounted, and a host timeout passes. The host restarts.
Expected: the coflow is open, with no operator. The host then runs once on b alone, and admits another coflow.
Back on a alone, that one must give `unavailable`, and be open once b is mounted.
"""

import time

from pool import limits, until
from rig import finish
from rigs.mishaps import said
from rigs.second_disk import SecondDisk

TIMEOUT_S = 2
with SecondDisk(1) as c:
    [a], [b] = c.found_on_a(), c.second
    c.edit(0, lambda it: limits(host_timeout_ms=TIMEOUT_S * 1000)(0, it))
    c.give_b_a_journal(0)
    url = c.submit(0, {"open": True})[0]
    b.detach()
    state = lambda: c.call(0, "GET", "/v1/host/disks")[1][1]["state"]
    assert until(lambda: state() == "out_of_use", 60)
    time.sleep(2 * TIMEOUT_S + 3)  # Nothing shows when it is excused.
    c.kill(0)
    c.start(0)
    without_b = c.outcome(0, url, 0)

    c.stop(0)
    a.detach(), b.mount()
    c.start(0)
    later = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
    assert said(c.call(0, "PUT", later, {"open": True})) == "open"
    c.stop(0)
    b.detach(), a.mount()
    c.start(0)
    in_turn = c.outcome(0, later, 0)
    b.mount()
    c.await_disks(0)
    until(lambda: c.outcome(0, later, 0) == "open", 30)
    got = [without_b, in_turn, c.outcome(0, later, 0), c.outcome(0, url, 0)]
finish(got == ["open", "unavailable", "open", "open"], f"the coflows give {got}")
