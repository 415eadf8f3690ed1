#!/usr/bin/env python3
""" "An intact copy is served when another flow and the sources are gone, also after restarts or reroutes before the verdict."

A receiver saves 20 flows on two disks. Their sender is rerouted to a stand-in with the same files. The receiver dies, the coflow is sealed and completes, and the
sources are deleted. The receiver comes back without one disk. The flows on the other are intact, and must be read. `--control` has it die 2 s after the verdict.
"""

import os
import shutil
import sys
import time

from rig import Cluster, finish

FLOWS = 20
data = [os.urandom(50_000) for _ in range(FLOWS)]
with Cluster(7) as c:
    c.boot(lambda host, text: text.replace('dir = "data"', 'dir = ["data", "second"]'))
    url, _, _ = c.submit(2, {"open": True})
    for n in range(FLOWS):
        flows = [{"from": 0, "to": 1, "path": c.file("maps/%d" % n, data[n])}]
        assert c.call(2, "PUT", "%s/batches/%d" % (url, n), {"flows": flows})[0] == 200
        while c.call(2, "GET", url)[1]["flows_saved"] <= n:
            time.sleep(0.05)
    assert (
        c.call(2, "PUT", url + "/reroutes/0", {"senders": [{"from": 0, "to": 4}]})[0]
        == 200
    )
    time.sleep(4)
    if "--control" not in sys.argv:
        c.kill(1)
    assert c.call(2, "POST", url + "/seal?wait_ms=10000")[1]["state"] == "complete"
    time.sleep(2)
    if "--control" in sys.argv:
        c.kill(1)
    shutil.rmtree(c.root + "/maps")
    shutil.rmtree(c.home(1) + "/second")
    c.start(1)
    answers = [c.call(1, "GET", "%s/flows/%d/0" % (url, n)) for n in range(FLOWS)]
    saved = sum(
        run["count"]
        for run in c.call(2, "GET", url + "/flows")[1]["receivers"][0]["saved"]
    )
    assert 0 < saved < FLOWS, "each disk should have had some flows"
read = sum(answer == (200, flow) for answer, flow in zip(answers, data))
finish(
    read >= saved,
    "the receiver lists %d of %d flows as saved, and %d can be read; the others give %s"
    % (saved, FLOWS, read, {body["code"] for status, body in answers if status != 200}),
)
