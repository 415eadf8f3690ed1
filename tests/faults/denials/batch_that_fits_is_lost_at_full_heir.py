#!/usr/bin/env python3
"""If one saved batch does not fit on a new receiver, the small ones that do fit are called `lost` too, and later ones fail.

Promise (batches.md): "A receiver runs out of room" fails "Its unfinished batches, largest first, until the rest fit".
`lost` means that a receiver "could not fetch it again", and the owner is told to withdraw such a batch.

Steps: host 1 has saved batch 0 of 30 MiB and batch 1 of five bytes. It is rerouted to host 2, where the tenant has
20 MB. Batch 2 then declares five bytes for host 2. No fault.

Expected: batches 1 and 2 are saved, or else the reroute is refused, which fails the coflow.
Came: batch 1 is `lost`, while host 1 has it and its source is in place. Batch 2 fails with `over_quota` on an empty host.

With --control batch 0 has 10 MiB.
"""

import os
import sys
import time

from rig import MIB, Cluster, finish
from streams import Stream

TOKEN = "the-token-of-the-team"
TENANT = f'\n[[tenants]]\nname = "team"\ntoken = "{TOKEN}"\n'

with Cluster(4) as c:
    c.boot(lambda host, text: text + TENANT + "max_bytes = 20000000\n" * (host == 2))
    small = c.file("small", b"small")
    large = c.file("large", os.urandom((10 if "--control" in sys.argv else 30) * MIB))
    s = Stream(c, token=TOKEN)
    for number, path in enumerate([large, small]):
        s.add(number, [(0, 1, path)])
        assert s.fate(number) == "saved"
    s.call("PUT", "/reroutes/0", {"receivers": [{"from": 1, "to": 2}]})
    time.sleep(5)
    if s.call("GET")["state"] == "failed":
        finish(True, "the reroute was refused")
    s.call(
        "PUT",
        "/batches/2",
        {"flows": [{"from": 0, "to": 2, "path": small, "bytes": 5}]},
    )
    s.fate(2)
finish(
    s.states[1] == s.states.get(2) == ["saved"], f"the batches' states were {s.states}"
)
