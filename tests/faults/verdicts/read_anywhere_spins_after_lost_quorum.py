#!/usr/bin/env python3
"""After a lost quorum, one read with `anywhere=true` of an independent coflow made its daemon spin for good.

Promise: P5, and failures.md, "Lost records": such a coflow "answers `conflict` until it is released".

Steps: an independent coflow has an unsaved batch for host 0, whose source is late. Hosts 1 and 2 are destroyed, and the
operator follows the procedure. A client reads that flow on host 0, with `anywhere=true`.
Expected: `conflict`, and the host goes on. Came: no answer to that or any later call.
With --control the read has no `anywhere`.
"""

import time

from addressed import Site
from rig import finish
from rigs.mishaps import CONTROL

with Site(3) as c:
    c.found()
    assert c.settled()
    url = c.submit(0, {"open": True, "independent": True}, issued=True)[0]
    flow = {"from": 0, "to": 0, "path": c.root + "/late", "late": True}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    time.sleep(1)
    c.kill(1)
    c.kill(2)
    c.restore("accept", 0)
    assert c.command(0, "hosts", "destroyed", 1, 2, "--wait", seconds=20) is not None
    assert c.settled()
    path = url + "/flows/0/0" + ("" if CONTROL else "?anywhere=true")
    read = c.call(0, "GET", path, timeout=10)[1]["code"]
    issued = c.call(0, "POST", "/v1/ids", timeout=5)[0]

finish(
    read == "conflict" and issued == 200,
    f"the read gives {read!r}, and a new ID {issued}",
)
