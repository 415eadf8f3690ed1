#!/usr/bin/env python3
# Expected to fail
"""docs/guarantees.md: "A wait, a read or a hold renews it for as long as it lasts, at any host."

The owner submits a coflow with a lease of 2 s at its own host, which is the sender, and takes a hold there. The answer is `held: true`.
Its process lives on, so the flow must still be there later. `held: false` would do too. `--control` takes the hold at the receiver.
"""

import os
import sys
import time

from rig import Cluster, finish

SENDER, RECEIVER = 0, 1

with Cluster(3) as c:
    c.boot()
    flow = {"from": SENDER, "to": RECEIVER, "path": c.file("a", b"saved")}
    url = c.submit(SENDER, {"flows": [flow], "lease_ms": 2_000})[0]
    assert c.outcome(SENDER, url, 30) == "complete"
    host = RECEIVER if "--control" in sys.argv else SENDER
    answer = c.call(host, "PUT", f"{url}/holds/1?pid={os.getpid()}")[1]
    time.sleep(10)
    read = c.check(RECEIVER, url, b"saved")
finish(
    read == "ok" or answer != {"held": True},
    f"the hold answers {answer}, and a read 10 s later gives {read}",
)
