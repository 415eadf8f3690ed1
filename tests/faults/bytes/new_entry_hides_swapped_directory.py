#!/usr/bin/env python3
"""A sender that missed the call sends another directory's file, if that directory got an entry after its rename.

Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call".

Steps: a file is submitted while its sender is down. Another attempt's directory is then renamed into place, and gets a
marker file.

Expected: the submitted bytes, or `source_changed`. Came: the other attempt's bytes. With --control there is no marker.
"""

import os
import sys
import time

from rig import Cluster, finish

OLD, NEW = os.urandom(100_000), os.urandom(100_000)
with Cluster(6) as c:
    c.boot()
    c.save(0, 1, 1)
    path = c.file("output/part", OLD)
    c.file("second/part", NEW)
    c.stop(0)
    url, status, answer = c.submit(1, {"flows": [{"from": 0, "to": 1, "path": path}]})
    assert status == 200, answer
    time.sleep(0.2)
    os.rename(f"{c.root}/output", f"{c.root}/first")
    os.rename(f"{c.root}/second", f"{c.root}/output")
    if "--control" not in sys.argv:
        c.file("output/_SUCCESS", b"")
    c.start(0)
    end, read = c.outcome(1, url, 30), c.check(1, url, OLD)
finish(
    read in ("ok", "source_changed"), f"the coflow is {end}, and a read gives {read}"
)
