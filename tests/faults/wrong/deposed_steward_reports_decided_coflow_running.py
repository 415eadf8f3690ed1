#!/usr/bin/env python3
"""A verdict never changes, every host gives the same one, and "a paused steward that wakes gives no stale answer".

Host 0 admits some coflows whose sender, host 1, is dead. Host 0 is paused, and another host takes over and cancels them.
Once those calls are answered, a client asks host 0 with `until=trouble`, and host 0 wakes. Such a wait trusts any write of the
last quarter of the lease (150 s), so host 0 answers from its own memory that the cancelled coflows are running.

With --control the client waits without `until=trouble`."""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import UNBOUND, Cluster, finish

COFLOWS = 8
query = "?wait_ms=5000" + ("" if "--control" in sys.argv else "&until=trouble")
with Cluster(6) as c, ThreadPoolExecutor(COFLOWS) as pool:
    c.boot()
    time.sleep(1)
    c.kill(1)
    manifest = {"flows": [{"from": 1, "to": 2, "path": c.file("a", b"x")}]}
    urls = list(pool.map(lambda _: c.submit(0, manifest, UNBOUND)[0], range(COFLOWS)))
    time.sleep(2)
    c.daemons[0].send_signal(signal.SIGSTOP)
    time.sleep(5)
    assert {c.call(2, "POST", url + "/cancel")[1]["state"] for url in urls} == {
        "failed"
    }
    answers = [pool.submit(c.call, 0, "GET", url + query) for url in urls]
    time.sleep(1)
    c.daemons[0].send_signal(signal.SIGCONT)
    states = [answer.result()[1].get("state") for answer in answers]
finish(
    set(states) == {"failed"},
    "%d of %d coflows are reported running after they were reported failed"
    % (states.count("running"), COFLOWS),
)
