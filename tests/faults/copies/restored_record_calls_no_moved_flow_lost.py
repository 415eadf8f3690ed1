#!/usr/bin/env python3
"""copies.md: a flow is lost only once every host that may have it has said that it does not.

A complete coflow's flow is rerouted after a backup of its only keeper, and its source is deleted. The backup is restored
while the new holder is paused, so the record knows nothing of that host. The old receiver must not say `data_lost`,
and the flow must be served once its holder is back.
"""

import os
import time

from addressed import Site
from pool import until
from rig import finish
from rigs.open_coflows import found, open_with_flow, read
from rigs.operating import sh

with Site(1) as c:
    found(c, [1, 2])
    url, data, path = open_with_flow(c, 0, 0, 1)
    c.call(0, "POST", url + "/seal")
    assert c.outcome(0, url, 20) == "complete"
    time.sleep(1.5)
    c.stop(0)
    sh(f"cp -a {c.home(0)}/data {c.home(0)}/backup")
    c.start(0)
    moves = {"receivers": [{"from": 1, "to": 2}]}
    assert until(lambda: c.call(0, "PUT", url + "/reroutes/0", moves)[0] == 200, 30)
    assert read(c, 2, url, data) == "ok"
    assert until(lambda: c.info(1)["stored_bytes"] < len(data), 30)
    os.unlink(path)
    c.pause(2)
    c.stop(0)
    sh(f"cd {c.home(0)} && rm -r data && mv backup data")
    c.start(0)
    c.restore("accept")
    passing = ("unavailable", "wrong_host")
    answers = []
    until(
        lambda: answers.append(read(c, 1, url, data)) or answers[-1] not in passing, 40
    )
    c.wake(2)
    is_served = until(lambda: read(c, 1, url, data) == "ok", 60)
finish(
    answers[-1] == "conflict" and is_served,
    f"with its holder away the flow gave {answers[-1]}. It was served later: {is_served}",
)
