#!/usr/bin/env python3
"""After a clean restart of its daemon, a sender fails each late source on XFS that its producer syncs.

Promise (docs/sources.md): "a restart fails a sound file only if its sender had missed the call, had yet
to store the sum, or loses its disk". upgrades.md: hosts restart one at a time, under load.

Steps: two coflows name late sources on a running sender, which then restarts. Four seconds later the
producer creates its file, syncs it and renames it into place. Another renames an empty file into place, unsynced.

Expected: both complete, since the daemon has been looking for the files since before they were made.
Came: `source_missing`, "its sender missed its call". With --control the daemon does not restart.
"""

import os
import subprocess
import sys
import time

from rig import Cluster, finish

files = {"synced": os.urandom(100_000), "empty": b""}
with Cluster(3) as c:
    subprocess.run(
        "mkdir in/xfs && truncate -s 400M image && mkfs.xfs -q image && mount -o loop image in/xfs",
        cwd=c.dir,
        shell=True,
        check=True,
    )
    c.boot()
    c.save(0, 1, 1)
    urls, ends = {}, {}
    for name in files:
        flows = [{"from": 0, "to": 1, "path": f"{c.root}/xfs/{name}", "late": True}]
        urls[name], status, answer = c.submit(
            1, {"flows": flows, "await_senders": True}
        )
        assert status == 200, answer
    if "--control" not in sys.argv:
        c.stop(0)
        c.start(0)
    time.sleep(4)
    for name, data in files.items():
        path = c.file("xfs/temporary", data)
        if data:
            subprocess.run(["sync", path], check=True)
        os.rename(path, f"{c.root}/xfs/{name}")
        ends[name] = c.outcome(1, urls[name], 30), c.check(1, urls[name], data)
finish(set(ends.values()) == {("complete", "ok")}, f"late sources: {ends}")
