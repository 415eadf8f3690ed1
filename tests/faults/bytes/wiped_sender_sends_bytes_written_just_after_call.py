#!/usr/bin/env python3
"""A file is rewritten within milliseconds of its call, and before it is sent. Its sender then loses its disk, and with
that the file's sum. The coflow should fail, and completes with the later bytes."""

import os
import shutil
import signal

from rig import MIB, Cluster, finish

OLD, NEW = os.urandom(MIB), os.urandom(MIB)

with Cluster(6) as c:
    c.boot()
    c.save(0, 1, 1)
    url = c.submit(2, {"open": True})[0]
    c.daemons[1].send_signal(signal.SIGSTOP)
    # Only the first call waits to find the receiver silent.
    for batch in range(2):
        flow = {"from": 0, "to": 1, "path": c.file(f"part-{batch}", OLD)}
        assert c.call(2, "PUT", f"{url}/batches/{batch}", {"flows": [flow]})[0] == 200
    c.file("part-1", NEW)
    c.kill(0)
    shutil.rmtree(c.home(0) + "/data")
    c.start(0)
    c.daemons[1].send_signal(signal.SIGCONT)
    c.call(2, "POST", url + "/seal")
    end = c.outcome(2, url, 30)
    is_wrong = end == "complete" and c.call(1, "GET", url + "/flows/1/0")[1] != OLD
finish(not is_wrong, f"the coflow ends {end}" + " with later bytes" * is_wrong)
