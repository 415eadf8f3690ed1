#!/usr/bin/env python3
"""A source on another host waits without limit for a flow that is not saved, and holds its lease meanwhile.

Promise (batches.md; C26, B31): "A flow that is not saved yet is awaited for the host timeout", and a source holds its flows'
leases, "but not while it waits for one to be saved".

No fault. An independent coflow has a batch for host 1 whose late file never comes. Host 2 is to send that flow on, and is not `late`.
That should fail after the host timeout of 8 s. A second such coflow has a lease of 3 s and no owner, and should be released.
With `--control` host 1 is the sender.
"""

import time

from addressed import Site
from rig import finish
from rigs.open_coflows import CONTROL, found

with Site(3) as c:
    found(c, [], timeout_ms=8_000)

    def pair(**options):
        name = c.call(0, "POST", "/v1/ids")[1]["id"]
        url = "/v1/coflows/" + name
        assert (
            c.call(0, "PUT", url, {"open": True, "independent": True, **options})[0]
            == 200
        )
        late = {"from": 1, "to": 1, "path": c.root + "/never", "late": True}
        assert c.call(0, "PUT", url + "/batches/0", {"flows": [late]})[0] == 200
        onward = {
            "from": 1 if CONTROL else 2,
            "to": 0,
            "path": f"tagflow:flow/{name}/0/0",
        }
        return url, c.submit(0, {"flows": [onward]})[0]

    (_, sending), (leased, _) = pair(), pair(lease_ms=3_000)
    time.sleep(50)
    outcome, released = (
        c.outcome(0, sending, 0),
        c.call(0, "GET", leased)[1]["released"],
    )
finish(
    outcome != "running" and released,
    f"after 50 s the sending coflow is {outcome}, and the one with a lease of 3 s has released={released}",
)
