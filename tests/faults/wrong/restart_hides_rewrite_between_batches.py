#!/usr/bin/env python3
"""docs/sources.md: "A coflow completes only with one version of each path."

Batch 0 sends a file, and is saved. While the sender restarts, the producer opens the file, overwrites it with `write`, and keeps it open.
Batch 1 names it again, and is saved. The sender has found that batch 0's sum differs, and waits for the writer before it says so. It is then
paused for a few seconds, in which the coflow is sealed. `--control` has no restart.
"""

import os
import signal
import sys
import time

from rig import MIB, Cluster, finish

SENDER, RECEIVER, FRONT = 0, 1, 2

with Cluster(6) as c:
    c.boot()
    old, new = os.urandom(MIB), os.urandom(MIB)
    path = c.file("spill", old)
    batch = {"flows": [{"from": SENDER, "to": RECEIVER, "path": path}]}
    url = c.submit(FRONT, {"open": True})[0]

    def await_saved(flows):
        for _ in range(100):
            status = c.call(FRONT, "GET", url)[1]
            if status["flows_saved"] == flows or status["state"] == "failed":
                return
            time.sleep(0.1)

    assert c.call(FRONT, "PUT", url + "/batches/0", batch)[0] == 200
    await_saved(1)
    time.sleep(1)
    if "--control" not in sys.argv:
        c.stop(SENDER)
    with open(path, "r+b", buffering=0) as writer:
        writer.write(new)
        if "--control" not in sys.argv:
            c.start(SENDER)
        time.sleep(3)
        c.call(FRONT, "PUT", url + "/batches/1", batch)
        await_saved(2)
        c.daemons[SENDER].send_signal(signal.SIGSTOP)
        c.call(FRONT, "POST", url + "/seal")
        c.outcome(FRONT, url, 5)
    c.daemons[SENDER].send_signal(signal.SIGCONT)
    end = c.outcome(FRONT, url, 30)
    reads = [c.call(RECEIVER, "GET", f"{url}/flows/{it}/0")[1] for it in (0, 1)]
    versions = ["old" if it == old else "new" if it == new else "none" for it in reads]
finish(
    end != "complete" or versions[0] == versions[1],
    f"the coflow ends {end}, and its two batches of one file give {versions}",
)
