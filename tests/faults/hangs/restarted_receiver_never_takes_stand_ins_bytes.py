#!/usr/bin/env python3
"""A receiver that is down while a sender is rerouted never takes the stand-in's bytes. Its independent batch stalls, and then fails.

Promise (lost-hosts.md): a saved flow from the old sender "is replaced" if the stand-in has other bytes, unless a
reader has asked for a flow. P5: a restart "may cost time, never a right answer".

Steps: an unsaved independent batch has delivered a flow from host 2 to host 3. Host 3 is killed. The sender is rerouted
to host 1, whose file has other bytes. Host 3 starts again after 4 s. Nobody reads, and no file changes.

Expected: the batch is saved with the stand-in's bytes.
Came: the status shows all flows saved and no holdup. After the host timeout (20 s) the batch fails with `source_changed`.

With --control the coflow is an ordinary one, and completes after the same steps.
"""

import os
import sys
import time

from rig import Cluster, finish

INDEPENDENT = "--control" not in sys.argv

with Cluster(6) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 20000"
        )
    )
    old, new = os.urandom(70_000), os.urandom(70_000)
    url = c.submit(0, {"open": True, "independent": INDEPENDENT})[0]
    flow = {"from": 2, "to": 3, "path": c.file("old", old)}
    last = {"from": 5, "to": 0, "path": c.root + "/last", "late": True}
    c.call(0, "PUT", url + "/batches/0", {"flows": [flow, last]})
    while c.call(0, "GET", url)[1]["flows_saved"] < 1:
        time.sleep(0.1)
    time.sleep(1)
    c.kill(3)
    move = {"from": 2, "to": 1, "flow": 0, "source": {"path": c.file("new", new)}}
    assert c.call(0, "PUT", url + "/reroutes/0", {"senders": [move]})[0] == 200
    os.rename(c.file("t", b"t"), last["path"])
    time.sleep(3)
    c.start(3)
    began = time.time()
    c.call(0, "POST", url + "/seal?wait_ms=50000")
    took, got = time.time() - began, c.check(3, url, new)
finish(got == "ok", f"after {took:.0f} s the flow gave {got}")
