#!/usr/bin/env python3
"""A submission that is accepted with a lease of an hour loses its complete flows seconds later.

Promise (B33, I2): "A lease can run long, but never short". The same ID with other contents is a `conflict`; only the
priority is said to be ignored in a repeat.

Steps, with no fault: a coflow is submitted with a lease of 3 s, and at once again with one of an hour.
Expected: `conflict`, or the flow lasts.
Came: 200 and `complete`, with no sign of the lease that stands. The flow is then deleted by the first lease.

--control gives an hour both times.
"""

import sys
import time

from rig import Cluster, finish

HOUR = 3_600_000
with Cluster(3) as c:
    c.boot()
    flows = [{"from": 0, "to": 1, "path": c.file("a", b"rows")}]
    url, _, _ = c.submit(
        0, {"flows": flows, "lease_ms": HOUR if "--control" in sys.argv else 3000}
    )
    status, _ = c.call(
        0, "PUT", url + "?wait_ms=10000", {"flows": flows, "lease_ms": HOUR}
    )
    time.sleep(10)
    read = c.check(1, url, b"rows")
finish(
    status == 409 or read == "ok",
    f"a lease of an hour gets {status}, and a read 10 s later {read}",
)
