#!/usr/bin/env python3
"""After a takeover, a source that has a writer must not hold its sender's later batches for the host timeout.

Promise (batches.md): each independent batch is saved or fails on its own.

Steps: an independent coflow has `await_senders`. Batch 0 names part of an open spill file, and the steward dies during
that call. Two seconds after the takeover, another task adds a closed file of the same sender as batch 1.

Expected: that call is answered, and does not give `unavailable` after its 20 s.
With --control the steward lives. With --promptly the call may take only 5 s.
"""

import signal
import sys
import threading
import time

from pool import until
from rig import Cluster, finish

with Cluster(4) as c:
    c.boot()
    c.save(3, 2, 1)
    spill, other = c.file("spill", b"a" * 9000), c.file("other", b"b" * 9000)
    writer = open(spill, "ab")
    url = c.submit(0, {"open": True, "await_senders": True, "independent": True})[0]
    flow = {
        "from": 3,
        "to": 2,
        "extents": [{"path": spill, "offset": 0, "length": 9000}],
    }
    c.daemons[3].send_signal(
        signal.SIGSTOP
    )  # Only so that the death falls within the call.
    call = 0, "PUT", url + "/batches/0", {"flows": [flow]}
    threading.Thread(target=c.call, args=call, daemon=True).start()
    assert until(lambda: c.call(1, "GET", url)[1].get("flows") == 1, 10)
    if "--control" not in sys.argv:
        c.kill(0)
    c.daemons[3].send_signal(signal.SIGCONT)
    assert c.call(1, "GET", url)[1]["flows"] == 1
    time.sleep(2)  # Past the second for which any source may hold up later calls.
    began = time.time()
    flows = [{"from": 3, "to": 2, "path": other}]
    status, answer = c.call(1, "PUT", url + "/batches/1", {"flows": flows})
    took = time.time() - began
    events = c.call(1, "GET", url + "/batches")[1]["events"]
finish(
    status == 200 and (took < 5 or "--promptly" not in sys.argv),
    f"batch 1 got {status} after {took:.1f} s: {answer.get('message')}. Events: {events}",
)
