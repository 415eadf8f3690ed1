#!/usr/bin/env python3
"""`data_lost` is for a flow whose "copy and source are both gone". All hosts restart once before the verdict (not with
`--control`), and no source ever changes. After the verdict the sources are deleted, and the receiver comes back without one of its two disks.
The flows that lie on the other disk are intact, and must be read."""

import os
import shutil
import sys

from rig import Cluster, finish

FLOWS = 20
data = [os.urandom(50_000) for _ in range(FLOWS)]
with Cluster(6) as c:
    c.boot(lambda host, text: text.replace('dir = "data"', 'dir = ["data", "second"]'))
    url, _, _ = c.submit(2, {"open": True})
    for n in range(FLOWS):
        assert (
            c.call(
                2,
                "PUT",
                "%s/batches/%d" % (url, n),
                {
                    "flows": [
                        {"from": 0, "to": 1, "path": c.file("maps/%d" % n, data[n])}
                    ]
                },
            )[0]
            == 200
        )
        assert c.call(1, "GET", "%s/flows/%d/0" % (url, n)) == (200, data[n])
        for host in range(6) if n == 0 and "--control" not in sys.argv else []:
            c.kill(host)
            c.start(host)
    assert c.call(2, "POST", url + "/seal?wait_ms=20000")[1]["state"] == "complete"
    shutil.rmtree(c.root + "/maps")
    c.kill(1)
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
