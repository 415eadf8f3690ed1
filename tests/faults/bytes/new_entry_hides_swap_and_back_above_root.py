#!/usr/bin/env python3
# Expected to fail
"""As new_entry_hides_root_swapped_back, but it is the directory above the root that is swapped, put back and marked."""

from rig import Cluster, finish
from rigs.operating import sh

with Cluster(4) as c:
    c.root = c.dir + "/job/in"
    c.file("part", b"two" * 1000)
    c.file("../../next/in/part", data := b"one" * 1000)
    c.boot()
    c.stop(3)
    sh(f"set -e; cd {c.dir}; mv job was; mv next job")
    flow = {"from": 3, "to": 1, "path": c.root + "/part"}
    url, status, answer = c.submit(0, {"flows": [flow]})
    assert status == 200, answer
    sh(f"set -e; cd {c.dir}; mv job next; mv was job; touch job/_SUCCESS")
    c.start(3)
    end, read = c.outcome(0, url, 30), c.check(1, url, data)
finish(read == "source_changed", f"the coflow is {end}, and a read gives {read}")
