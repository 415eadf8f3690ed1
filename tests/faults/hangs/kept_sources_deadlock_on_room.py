#!/usr/bin/env python3
"""Sources that each fit on their sender take its room from each other, and the coflow fails with `source_missing`.

Promise (batches.md; C25, C26, A6): any host can send a saved flow if it has "room for the whole source". Only a flow that has
gone is `source_missing`.

No fault, and default times. Host 1 keeps 48 flows of 10 MiB. Host 3 has room for 100 MB, and is to send 12 flows, each of which
joins four of those. With `--control` it sends the same 48 as a flow each.
"""

import os

from addressed import Site
from rig import MIB, finish
from rigs.open_coflows import CONTROL, found

with Site(3) as c:
    found(c, [3, 4])
    c.stop(3)
    c.edit(3, lambda it: it.replace("[storage]", "[storage]\nmax_bytes = 100000000"))
    c.start(3)
    kept, data = (
        c.submit(0, {"open": True, "independent": True})[0],
        os.urandom(10 * MIB),
    )
    paths = [
        c.call(1, "PUT", f"{kept}/batches/{n}/bytes", data)[1]["paths"][0]
        for n in range(48)
    ]
    count = 48 if CONTROL else 12
    flows = [
        {
            "from": 3,
            "to": 4,
            "extents": [{"path": it, "offset": 0} for it in paths[n::count]],
        }
        for n in range(count)
    ]
    url, code, status = c.submit(0, {"flows": flows})
    if code == 200:
        status = c.call(0, "GET", url + "?wait_ms=150000", timeout=170)[1]
finish(
    status.get("state") == "complete",
    f"{status.get('flows_saved', 0)} of {count} flows are saved: {status.get('failure') or status.get('state') or status}",
)
