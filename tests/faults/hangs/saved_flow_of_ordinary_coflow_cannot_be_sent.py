#!/usr/bin/env python3
"""A saved flow of an open or failed ordinary coflow is `source_missing` on every host but its receiver.

Promise (batches.md): `tagflow:flow/ID/BATCH/INDEX` "names any saved flow wherever a manifest or a reroute has a path.
Any host can send it. One that does not hold it first fetches it. A flow that has gone is `source_missing`."

Steps: an open ordinary coflow saves a flow on host 1, where it is read. Host 2 is to send it to host 3. The same again
after a cancel. The host timeout is 8 s. No fault.

Expected: both complete.
Came: `source_missing`, "was not saved within 8s", and then `source_missing`, "the coflow was cancelled".

With --control host 1 sends it.
"""

import sys

from rig import Cluster, finish

SENDER = 1 if "--control" in sys.argv else 2

with Cluster(4) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 8000"
        )
    )
    url = c.submit(0, {"open": True})[0]
    c.call(
        0,
        "PUT",
        url + "/batches/0",
        {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"hello")}]},
    )
    assert c.check(1, url, b"hello") == "ok"
    flow = {"from": SENDER, "to": 3, "path": f"tagflow:flow/{url.split('/')[-1]}/0/0"}

    def send():
        onward, status, body = c.submit(0, {"flows": [flow]})
        return c.outcome(0, onward, 30) if status == 200 else body["code"]

    got = [send()]
    c.call(0, "POST", url + "/cancel")
    assert c.check(1, url, b"hello") == "ok"
    got.append(send())
finish(
    got == ["complete"] * 2,
    f"sending a saved flow of an open, and then of a failed coflow gave {got}",
)
