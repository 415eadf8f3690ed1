#!/usr/bin/env python3
"""docs/batches.md: a `saved` batch's "every flow is synced and can be read", and "A failed coflow's saved batches can be
read until its release, on any host with `anywhere=true`". docs/api.md: a length of all ones "means that this flow
cannot be read", and `withdrawn` that "the bytes are gone".

Batches 0, 1 and 2 of an independent coflow are saved, on hosts 1, 2 and 2. Batch 2 is withdrawn. Host 1 is asked for
the three flows in one call, with anywhere=true.
Expected: flows 0 and 1, and then an error for flow 2, as their receiver gives. Came: the frame of the saved batch 1
has the error `withdrawn`.
With --control batch 1 is on the reading host too.
"""

import json
import struct

from addressed import Site
from rig import finish, new_id
from rigs.copies import CONTROL
from streams import Stream

with Site(4) as c:
    c.found()
    c.settled()
    s = Stream(c)
    for batch, to in enumerate([1, 1 if CONTROL else 2, 2]):
        s.add(batch, [(0, to, c.file(new_id(), b"bytes"))])
        assert s.fate(batch) == "saved"
    s.call("DELETE", "/batches/2")
    flows = [{"batch": batch, "index": 0} for batch in range(3)]
    body, got = s.call("POST", "/read?anywhere=true", {"flows": flows}, host=1), {}
    while isinstance(body, bytes) and body:
        batch, _, length = struct.unpack_from(">IIQ", body)
        got[batch] = json.loads(body[16:])["code"] if length == 2**64 - 1 else "ok"
        body = body[16 + length :]
finish(got.get(1, "ok") == "ok", f"by batch, the frames say {got}")
