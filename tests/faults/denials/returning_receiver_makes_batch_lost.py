#!/usr/bin/env python3
"""A rerouted receiver returns with its intact copy, and that makes the batch `lost` and fails the coflow with `data_lost`.

Promise (batches.md): after a reroute "the new receiver gets them from the old one, or from their sources if that is
silent. If the sources have gone too, reads give `host_lost`, and the batches are lost after the host timeout."
P5: restarting a host "may cost time, never a right answer".

Steps, with the default 60 s timeout: an independent coflow has a saved batch of 100 MB from host 3 to host 1, whose
source is then deleted, as the manual allows. Both hosts are paused. The owner reroutes the receiver to host 2, seals,
and reads there. Host 1 wakes after 5 s, and starts to hand the batch on. Host 3 wakes meanwhile.

Expected: the coflow completes. Came: a `lost` event and the verdict `data_lost`, although the flow can be read
afterwards. With --control the sender is not paused.
"""

import os
import re
import signal
import sys
import time

from rig import MIB, Cluster, finish

with Cluster(6) as c:
    c.boot(
        lambda host, text: (
            re.sub(r"(?m)^gbps = .*", "gbps = 0.15", text) if host == 2 else text
        )
    )
    url, data = (
        c.submit(0, {"open": True, "independent": True})[0],
        os.urandom(MIB) * 100,
    )
    flow = {"from": 3, "to": 1, "path": c.file("a", data)}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert c.check(1, url, data) == "ok"
    os.unlink(flow["path"])
    for host in [1] if "--control" in sys.argv else [1, 3]:
        c.daemons[host].send_signal(signal.SIGSTOP)
    time.sleep(3)
    assert (
        c.call(0, "PUT", url + "/reroutes/1", {"receivers": [{"from": 1, "to": 2}]})[0]
        == 200
    )
    assert c.call(0, "POST", url + "/seal")[0] == 200
    time.sleep(2)
    c.daemons[1].send_signal(signal.SIGCONT)
    while not c.call(2, "GET", "/v1/host")[1][
        "stored_bytes"
    ]:  # until the batch is on its way
        c.call(2, "GET", url + "/flows/0/0", timeout=0.2)
        time.sleep(0.1)
    c.daemons[3].send_signal(signal.SIGCONT)
    end = c.outcome(0, url, 40)
    events = [
        it["state"] for it in c.call(0, "GET", url + "/batches?after=0")[1]["events"]
    ]
    readable = c.call(4, "GET", url + "/flows/0/0?anywhere=true")[1] == data
    finish(
        (end, events) == ("complete", ["saved"]),
        f"the verdict is {end}, the events are {events}, and the flow can be read: {readable}",
    )
