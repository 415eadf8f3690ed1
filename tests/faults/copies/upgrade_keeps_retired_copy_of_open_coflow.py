#!/usr/bin/env python3
# Upgrades from 495d06da
"""docs/upgrades.md: verdicts and saved flows stay, and unfinished coflows resume.

Under 0.6.0, an open coflow with two copies has saved a flow on both hosts. Its receiver dies, and is rerouted to a host
that is down. All others are upgraded, and restart once more. The owner cancels. The second copy's host must serve the flow.
"""

import time

import rig
from pool import Pool, limits, until
from rigs.copies import holders, read, submit
from rigs.upgrading import upgrade

with Pool(6) as c:
    c.boot(limits(host_timeout_ms=300_000))
    # After a stop of all hosts, dead voters would hold up the record.
    first, stand_in = (c.join(it, 0, transient=True) for it in (6, 7))
    url, data, _ = submit(c, [(first, first)], open=True, copies=2)
    assert read(c, first, url, 0, data) == "ok"
    time.sleep(1)
    [second] = set(holders(c, url)) - {first}
    c.kill(first)
    c.kill(stand_in)
    moves = {"receivers": [{"from": first, "to": stand_in}]}
    assert c.call(0, "PUT", url + "/reroutes/0", moves)[0] == 200
    time.sleep(1)
    for _ in range(2):
        upgrade(c)
        assert until(lambda: c.call(0, "GET", url)[0] == 200, 60)
    assert c.call(0, "POST", url + "/cancel")[0] == 200
    good = until(lambda: read(c, second, url, 0, data) == "ok", 10)
    rig.finish(good, f"host {second} gives {read(c, second, url, 0, data)}")
