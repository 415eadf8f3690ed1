#!/usr/bin/env python3
"""A saved batch of a failed coflow reads as `cancelled` while its former receiver is away for a moment.

Promise (batches.md): "A failed coflow's saved batches can be read until its release, on any host with
`anywhere=true`. Its other batches get no event, and their reads give the coflow's failure." copies.md: "If every
holder is silent or cut off, the read waits for the host timeout and gives `host_lost`." P5: a pause "may cost time,
never a right answer".

Steps, with the default 60 s timeout: host 1 keeps some bytes. It is paused for 8 s. The owner reroutes it to host 2
and cancels the coflow. During the pause a client reads the flow with `anywhere`, and another coflow sends it on.

Expected: both wait for host 1, or the read gives `host_lost` or `unavailable`.
Came: the read gives `cancelled` at once, as for a batch that was never saved, and the other coflow fails for good
with `source_missing`. The flow is served again once host 1 wakes.
With --control there is no reroute.
"""

import os
import signal
import sys
import threading
import time

from rig import Cluster, finish

with Cluster(6) as c:
    c.boot()
    url, data = c.submit(0, {"open": True, "independent": True})[0], os.urandom(50_000)
    path = c.call(1, "PUT", url + "/batches/0/bytes", data)[1]["paths"][0]
    c.daemons[1].send_signal(signal.SIGSTOP)
    (waker := threading.Timer(8, c.daemons[1].send_signal, [signal.SIGCONT])).start()
    time.sleep(2)
    if "--control" not in sys.argv:
        assert (
            c.call(
                0, "PUT", url + "/reroutes/1", {"receivers": [{"from": 1, "to": 2}]}
            )[0]
            == 200
        )
    assert c.call(0, "POST", url + "/cancel")[0] == 200
    other = c.submit(0, {"flows": [{"from": 4, "to": 5, "path": path}]})

    def read():
        body = c.call(3, "GET", url + "/flows/0/0?anywhere=true")[1]
        return "ok" if body == data else body["code"]

    during = read()
    waker.join()
    time.sleep(3)
    sent = c.outcome(0, other[0], 20) if other[1] == 200 else other[2]["code"]
    after = read()
    finish(
        during in ("ok", "host_lost", "unavailable")
        and (after, sent) == ("ok", "complete"),
        f"the read gave {during} during the pause and {after} after it, and the coflow that sends it on gave {sent}",
    )
