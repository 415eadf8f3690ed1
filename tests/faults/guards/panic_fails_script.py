#!/usr/bin/env python3
"""A script must fail if a daemon has panicked, though a restart has hidden that from it."""

from rig import Cluster, finish

status = None
try:
    with Cluster(1) as c:
        c.boot()
        with open(c.home(0) + "/log", "a") as log:
            log.write("thread 'worker' panicked at src/lib.rs:1:1:\nplanted\n")
except SystemExit as end:
    status = end.code
finish(status == 3, f"a script whose daemon had panicked ended with {status}")
