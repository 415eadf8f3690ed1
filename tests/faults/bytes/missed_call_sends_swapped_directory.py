#!/usr/bin/env python3
"""A coflow completes with another file's bytes, if its sender missed the call and the path then leads elsewhere.

Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call", and a source
with no sum "is sent only if it is shown to be unchanged".

Steps: two attempts have written their output. The sender's daemon restarts, and meanwhile the first attempt's file is
submitted. After the answer the second attempt's directory is renamed into place, or a link is pointed at it.

Expected: the submitted bytes, or `source_changed`, as when the file itself is renamed over.
Came: `complete`, with the second attempt's bytes. With --control the file itself is renamed over.
"""

import os
import sys
import time

from rig import Cluster, finish

OLD, NEW = os.urandom(100_000), os.urandom(100_000)
with Cluster(6) as c:
    c.boot()
    c.save(0, 1, 1)
    os.chdir(c.root)
    for name in "directory", "first":
        c.file(name + "/part", OLD)
    for name in "directory", "link":
        c.file(name + ".second/part", NEW)
    os.symlink("first", "link")
    c.stop(0)
    urls = {}
    for name in "directory", "link":
        flows = [{"from": 0, "to": 1, "path": f"{c.root}/{name}/part"}]
        urls[name], status, answer = c.submit(1, {"flows": flows})
        assert status == 200, answer
        time.sleep(0.2)
        if "--control" in sys.argv:
            os.rename(name + ".second/part", name + "/part")
            continue
        os.rename(name, name + ".old")
        (os.symlink if name == "link" else os.rename)(name + ".second", name)
    c.start(0)
    ends = {k: (c.outcome(1, url, 30), c.check(1, url, OLD)) for k, url in urls.items()}
finish(all(it[1] in ("ok", "source_changed") for it in ends.values()), str(ends))
