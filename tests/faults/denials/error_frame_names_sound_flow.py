#!/usr/bin/env python3
"""A read of many flows with `anywhere` puts one flow's error in the frame of another, which is saved and sound.

Promise (api.md, Reading): in a flow's header, a length of all ones "means that this flow cannot be read, and that a
JSON error follows". batches.md: in a `saved` batch "every flow is synced and can be read", and only a dropped batch's
reads give its cause. `withdrawn` and `superseded` mean "the bytes are gone".

Steps, with no fault: an independent coflow has batch 0 on host 0, batch 1 on host 1 and batch 2 on host 2. All are
saved, and batch 2 is withdrawn. Host 0 is asked for the three flows in order, with `anywhere`.

Expected: batches 0 and 1, and an error frame for batch 2, or a refusal of the whole call.
Came: batch 0, and then an error frame which says that the flow of batch 1 is `withdrawn`.
With --control the read does not ask for the withdrawn batch.
"""

import json
import os
import struct
import sys

from rig import Cluster, finish

with Cluster(4) as c:
    c.boot()
    url, data = c.submit(0, {"open": True, "independent": True})[0], os.urandom(1000)
    for batch in range(3):
        flow = {"from": 3, "to": batch, "path": c.file(str(batch), data)}
        assert c.call(0, "PUT", f"{url}/batches/{batch}", {"flows": [flow]})[0] == 200
        assert c.call(batch, "GET", f"{url}/flows/{batch}/0")[1] == data
    assert c.call(0, "DELETE", url + "/batches/2")[0] == 200
    asked = [
        {"batch": n, "index": 0} for n in range(2 if "--control" in sys.argv else 3)
    ]
    blamed = []
    for _ in range(20):
        status, body = c.call(
            0, "POST", url + "/read", {"flows": asked, "anywhere": True}
        )
        while status == 200 and body:
            batch, _, length = struct.unpack_from(">IIQ", body)
            if length == 2**64 - 1 and batch != 2:
                blamed.append((batch, json.loads(body[16:])))
            body = body[16 + length :]
    assert c.call(0, "GET", url + "/flows/1/0?anywhere=true")[1] == data
    finish(
        not blamed,
        f"{len(blamed)} of 20 reads had an error frame for a sound batch {blamed[:1]}",
    )
