#!/usr/bin/env python3
"""While a sender is down, its root is swapped for another, and a file there is submitted. The first root is then put
back, and gets a marker file. The coflow must fail, and not complete with the first root's bytes."""

from rig import Cluster, finish
from rigs.operating import sh

with Cluster(4) as c:
    c.file("part", b"two" * 1000)
    c.file("../next/part", data := b"one" * 1000)
    c.boot()
    c.stop(3)
    sh(f"set -e; cd {c.dir}; mv in was; mv next in")
    flow = {"from": 3, "to": 1, "path": c.root + "/part"}
    url, status, answer = c.submit(0, {"flows": [flow]})
    assert status == 200, answer
    sh(f"set -e; cd {c.dir}; mv in next; mv was in; touch in/_SUCCESS")
    c.start(3)
    end, read = c.outcome(0, url, 30), c.check(1, url, data)
finish(read == "source_changed", f"the coflow is {end}, and a read gives {read}")
