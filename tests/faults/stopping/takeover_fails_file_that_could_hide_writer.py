#!/usr/bin/env python3
"""Promise (docs/guarantees.md): killing a host that has no flow costs only time.

The root is on ramfs, which grants no leases. The steward dies during a call with `await_senders`, which is repeated. The
file never changes. The coflow must complete. It needs root and tests/faults/isolate."""

import signal
import threading

from pool import until
from rig import Cluster, finish
from rigs.field import own_mounts, run

own_mounts()
with Cluster(4) as c:
    run("mount", "-t", "ramfs", "none", c.root)
    c.boot()
    path = c.file("part", data := b"one" * 1000)
    url = c.submit(0, {"open": True, "await_senders": True})[0]
    call = "PUT", url + "/batches/0", {"flows": [{"from": 3, "to": 2, "path": path}]}
    # Only so that the death falls within the call.
    c.daemons[3].send_signal(signal.SIGSTOP)
    threading.Thread(target=c.call, args=(0, *call), daemon=True).start()
    assert until(lambda: c.call(1, "GET", url)[1].get("flows") == 1, 30)
    c.kill(0)
    c.daemons[3].send_signal(signal.SIGCONT)
    c.call(1, *call)
    c.call(1, "POST", url + "/seal")
    got = c.outcome(1, url, 30), c.check(2, url, data)
    run("umount", "--lazy", c.root)
finish(got == ("complete", "ok"), f"the coflow and its read give {got}")
