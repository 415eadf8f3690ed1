#!/usr/bin/env python3
"""With `anywhere`, one unsaved batch withholds all the saved ones of a read, and after a failure denies them.

Promise (api.md): flows come "with `"any_order": true` as they are saved". batches.md: "A failed coflow's saved batches
can be read until its release, on any host with `anywhere=true`."

Steps: batch 0 of an independent coflow is saved on host 1, and batch 1 has a late source. Host 2 reads both, with
`anywhere` and `any_order`. The coflow is then cancelled, and host 2 reads both in order. No fault.

Expected: batch 0's frame comes at once, both times.
Came: nothing for as long as batch 1 is unsaved, and then a plain `cancelled` with no frame.

With --control the same calls go to host 1.
"""

import struct
import sys

from rig import Cluster, finish
from streams import Stream

AT = 1 if "--control" in sys.argv else 2
FRAME = struct.pack(">IIQ", 0, 0, 5) + b"hello"

with Cluster(3) as c:
    c.boot()
    path = c.file("a", b"hello")
    s = Stream(c)
    s.add(0, [(0, 1, path)])
    s.call(
        "PUT",
        "/batches/1",
        {"flows": [{"from": 0, "to": 1, "path": path + "x", "late": True}]},
    )
    assert s.fate(0) == "saved"

    def first_frame(any_order):
        flows = [{"batch": batch, "index": 0} for batch in (0, 1)]
        request = {"flows": flows, "anywhere": True, "any_order": any_order}
        try:
            start = c.request(AT, "POST", s.url + "/read", request, timeout=15).read(
                len(FRAME)
            )
        except TimeoutError:
            return "nothing in 15 s"
        return "batch 0" if start == FRAME else start

    got = [first_frame(True)]
    s.call("POST", "/cancel")
    got.append(first_frame(False))
finish(got == ["batch 0"] * 2, f"the reads began with {got}")
