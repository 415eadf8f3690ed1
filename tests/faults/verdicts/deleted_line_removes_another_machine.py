#!/usr/bin/env python3
# Expected to fail
"""Deleting the line of a host that never joined removes another machine for good, and its saved flows with it.

Promise: P5, "restarting a host may cost time, never a right answer". membership.md: "Reloading a host list that lacks
a host also removes that host", and "Host numbers ... are never used twice".

Steps: three listed hosts. The operator appends a fourth and reloads, but never starts it, and uses a token instead.
The machine that joins gets number 3, with its own key and address. It saves a flow, whose source is deleted. While
it restarts, the operator deletes the unused line and reloads. With --control the line stays.

Expected: the machine, which no list ever named, serves its flow again. Came: it has been removed for good."""

import shutil
import sys
import time

from addressed import Site, at
from rig import finish

with Site(3) as c:
    c.found()
    assert c.settled()
    shutil.copy(c.dir + "/c/hosts.txt", c.dir + "/three")
    with open(c.dir + "/addresses", "a") as addresses:
        addresses.write(at(9) + "\n")
    c.init()
    shutil.rmtree(c.home(3))
    assert c.command(0, "reload") is not None

    c.machine(3, c.token(), [0, 1, 2], transient=True)
    c.start(3)
    assert c.settled()
    number = c.info(3)["host"]
    url, data = c.save(0, number, 10_000)

    c.stop(3)
    if "--control" not in sys.argv:
        shutil.copy(c.dir + "/three", c.dir + "/c/hosts.txt")
    c.command(0, "reload")
    c.spawn(3)
    time.sleep(3)
    standing, read = c.standings(0)[number], c.check(3, url, data)
finish(
    (standing, read) == ("active", "ok"),
    "the machine that joined as host %d is now: %s. A read of its flow gives: %s"
    % (number, standing, read),
)
