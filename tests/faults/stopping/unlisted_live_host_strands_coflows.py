#!/usr/bin/env python3
"""A live receiver is removed with no drain, and goes on running. It must leave no client waiting, and serve no bytes of
a coflow that has been released elsewhere.

Deleting its line must be refused while it runs. After `hosts remove` it must refuse every call at once, and say why."""

import time

from pool import Pool, until
from rig import finish

GONE = 6
with Pool(7) as c:
    c.boot()
    done, _ = c.save(0, GONE, 100)
    lines = [it for it in open(c.dir + "/c/hosts.txt") if it.split()[0] != str(GONE)]
    open(c.dir + "/c/hosts.txt", "w").writelines(lines)
    assert all(c.call(it, "POST", "/v1/host/reload")[0] == 400 for it in range(2))
    assert c.outcome(GONE, done, 0) == "complete"
    assert c.command(0, "hosts", "remove", GONE, "--wait")
    assert c.call(0, "DELETE", done)[1]["released"]
    until(lambda: c.call(GONE, "GET", "/healthz")[0] != 200, 10)
    start = time.time()
    calls = ("GET", done), ("DELETE", done), ("GET", done + "/flows/0/0")
    answers = [str(c.call(GONE, *call)[1]) for call in calls]
    took = time.time() - start
finish(
    all("has left the cluster" in answer for answer in answers) and took < 1,
    "in %.1f s the receiver answers %s" % (took, answers),
)
