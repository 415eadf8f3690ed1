#!/usr/bin/env python3
"""From 0.1 s after a verdict, a receiver serves its saved flows with no keeper at all, until it restarts.
One coflow is submitted whole. Another's batch is saved, and it is sealed 7 s later. A second after the verdicts every other host stops."""

import time

import rig

with rig.Cluster(6) as c:
    c.boot()
    time.sleep(1)
    batch = {"flows": [{"from": 2, "to": 1, "path": c.file("a", b"a" * 1000)}] * 2}
    late, status, _ = c.submit(0, {"open": True})
    assert status == 200 == c.call(0, "PUT", late + "/batches/0", batch)[0]
    assert c.call(1, "GET", late + "/flows/0/0")[0] == 200
    time.sleep(7)
    whole = c.submit(0, batch)[0]
    assert c.outcome(0, whole, 20) == "complete"
    c.call(0, "POST", late + "/seal")
    assert c.outcome(0, late, 20) == "complete"
    time.sleep(1)
    for host in [0, 2, 3, 4, 5]:
        c.kill(host)
    answers = [c.call(1, "GET", url + "/flows/0/1") for url in (whole, late)]
errors = [body for status, body in answers if status != 200]
rig.finish(not errors, "the two reads give the errors %s" % errors)
