#!/usr/bin/env python3
"""P1: a flow is its source. Here it is another file, which had that name before.

A root is a link of root's, `current`, which is pointed at a new directory while the daemon runs, as when scratch space moves to another
disk. The old directory still has the last run's `part`. A job writes `current/part` and submits that path. The flow must have
the job's bytes, or the call must be refused. `--reload` also reloads first. `--control` restarts the sender after the change.
"""

import os
import sys

from rig import Cluster, finish

OLD, NEW = b"o" * 50_000, b"n" * 50_000

with Cluster(4) as c:
    c.file("first/part", OLD)
    os.mkdir(c.root + "/second")
    link = c.dir + "/current"
    os.symlink(c.root + "/first", link)
    c.boot(lambda host, text: text.replace('"%s"' % c.root, '"%s"' % link))
    os.symlink(c.root + "/second", link + ".next")
    os.rename(link + ".next", link)
    if "--control" in sys.argv:
        c.kill(0)
        c.start(0)
    if "--reload" in sys.argv:
        assert c.call(0, "POST", "/v1/host/reload")[0] == 204
    with open(link + "/part", "wb") as out:
        out.write(NEW)
    url, status, body = c.submit(
        2, {"flows": [{"from": 0, "to": 1, "path": link + "/part", "bytes": len(NEW)}]}
    )
    end = c.outcome(2, url, 20) if status == 200 else body["code"]
    got = c.call(1, "GET", url + "/flows/0/0")[1] if end == "complete" else None
    warnings = open(c.home(0) + "/log").read().count("current")
seen = {OLD: "the old directory's file", NEW: "the job's bytes", None: "nothing"}[got]
finish(
    got == NEW or end.startswith("source_"),
    "the coflow ends %s, a read gives %s, and %d log lines name the root"
    % (end, seen, warnings),
)
