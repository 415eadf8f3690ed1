#!/usr/bin/env python3
# Expected to fail
# Shows by chance
# Upgrades from 2b4d0621
"""A rollback must not delete a saved flow's last copy.

An open coflow with two copies has saved a flow on both hosts. A rolling rollback begins with the second copy's host. The receiver
then dies, and is rerouted to a host that is down. The rollback goes on, the holder restarts, all are upgraded, and the owner cancels.

Expected: the second copy's host serves the flow. Came: it was deleted once the steward ran 0.5.0.
With --control the other hosts stay on this build.
"""

import os

import rig
from pool import Pool, limits, until
from rigs.copies import CONTROL, holders, read, submit

NEW, OLD = rig.BINARY, os.environ["TAGFLOW_OLD"]


def roll(program, hosts):
    rig.BINARY = program
    for host in hosts:
        if host in c.daemons:
            c.stop(host)
        c.start(host)
        assert until(lambda: c.call(host, "GET", url)[0] == 200, 60)


with Pool(9) as c:
    c.boot(limits(host_timeout_ms=300_000), label=lambda it: " rack=r%d" % (it % 3))
    url, data, _ = submit(c, [(1, 1)], open=True, copies=2)
    assert read(c, 1, url, 0, data) == "ok"
    assert until(lambda: len(holders(c, url)) == 2, 60)
    [second] = set(holders(c, url)) - {1}
    assert until(lambda: "200 kB" in c.command(second, "list"), 60)
    c.outcome(0, url, 1)
    roll(OLD, [second])
    c.kill(1), c.kill(4)
    moves = {"receivers": [{"from": 1, "to": 4}]}
    assert c.call(7, "PUT", url + "/reroutes/0", moves)[0] == 200
    if not CONTROL:
        roll(OLD, set(c.daemons) - {second})
    roll(OLD, [second])
    until(lambda: "200 kB" not in c.command(second, "list"), 5)
    roll(NEW, [second, *(set(c.daemons) - {second})])
    assert c.call(0, "POST", url + "/cancel")[0] == 200
    good = until(lambda: read(c, second, url, 0, data) == "ok", 5)
    listed = c.command(second, "list").split()[-2:]
    rig.finish(
        good, f"host {second} gives {read(c, second, url, 0, data)}, and lists {listed}"
    )
