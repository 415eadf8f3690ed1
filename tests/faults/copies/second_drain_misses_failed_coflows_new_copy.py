#!/usr/bin/env python3
# Mechanism: the store's files
# Takes minutes
"""A host that starts to drain while a failed coflow's flows are being handed to it never ends its drain.

Promise (copies.md): a failed coflow's "saved flows are copied", and `drain --move --wait` "returns when the host can be
stopped".

Steps: the receiver of twelve failed coflows is drained, and gets an empty disk. Its heir then drains, and some
milliseconds later a third host does. That is repeated with other gaps, for up to two minutes.
Expected: both drains end. Came: the third host stays needed, while its coflow calls it `whole` and not `leaving`.
With --control the third host starts once the heir is done.
"""

import os
import random
import time

from addressed import Site
from pool import until
from rig import finish
from rigs.copies import CONTROL, holders, read, submit
from rigs.open_coflows import found

DRAIN, MOVE = "/v1/host/drain", "/v1/host/drain?move=true"


def fail_one(receiver):
    pairs = [(random.randrange(4), receiver) for _ in range(4)]
    size = random.choice([70_000, 700_000])
    url, data, paths = submit(c, pairs, size, at=random.randrange(4), open=True)
    assert all(read(c, receiver, url, at, data) == "ok" for at in range(4))
    assert c.call(0, "POST", url + "/cancel")[0] == 200
    for path in paths:
        os.unlink(path)
    return url


def is_drained(host):
    return c.info(host)["unmoved_coflows"] == 0


def find_stuck():
    """The holders of the coflows that a drain is stuck on."""
    receiver, heir, third, last = random.sample(range(4), 4)
    urls = [fail_one(receiver) for _ in range(12)]
    for host in third, last:
        c.call(host, "PUT", DRAIN)
    c.call(receiver, "PUT", MOVE)
    assert until(lambda: is_drained(receiver), 60)
    c.kill(receiver)
    c.wipe(receiver)
    c.start(receiver)
    for host in third, last:
        c.call(host, "DELETE", DRAIN)
    assert c.settled()
    c.call(heir, "PUT", MOVE)
    if CONTROL:
        assert until(lambda: is_drained(heir), 60)
    time.sleep(random.uniform(0.005, 0.025))  # The race.
    c.call(third, "PUT", MOVE)
    assert until(lambda: is_drained(heir), 60)
    if not until(lambda: is_drained(third), 60):
        states = [it for url in urls if (it := holders(c, url)).get(third) == "whole"]
        c.call(third, "PUT", MOVE)
        ends = until(lambda: is_drained(third), 20)
        return f"host {third} is needed for 60 s, with holders {states}. A repeat ends that: {ends}"
    for url in urls:
        c.call(0, "DELETE", url)
    for host in heir, third:
        c.call(host, "DELETE", DRAIN)


with Site(4) as c:
    found(c, [], timeout_ms=8_000)
    end, stuck = time.time() + 120, None
    while not stuck and time.time() < end:
        stuck = find_stuck()
finish(not stuck, stuck or "every drain has ended")
