#!/usr/bin/env python3
"""docs/leases.md: no hold "has any effect unless its caller may read the coflow". docs/configuration.md: "A reload
applies to work in progress". docs/operating.md: "A tenant cannot use another's coflows".

Steps: `pay` completes a coflow with a lease of 2 s. A process of `ops`, an operator, takes a hold on it. Every host is
reloaded with `ops` as a plain tenant, or with --remove without it. Later the receiver is restarted.
Expected: the lease frees the flow. Came: `ops` is refused its calls, and still pins `pay`'s bytes and quota.
With --control the hold is taken after the reload."""

import os
import sys

from pool import limits, until
from rig import finish
from rigs.tenants import CONTROL, A, B, Guarded, code, tenant

with Guarded(3) as c:
    ops = tenant("ops", A, operator=True)
    c.boot(
        lambda h, text: (
            limits(host_timeout_ms=3000)(h, text)
            + ops
            + tenant("pay", B, roots=[c.root])
        )
    )
    flows = [{"from": 0, "to": 1, "path": c.file("a", os.urandom(100_000))}]
    url = c.submit(0, {"flows": flows, "lease_ms": 2000}, token=B, key="k")[0]
    assert c.outcome(0, url, 10, token=B, key="k") == "complete"
    hold = lambda: c.call(1, "PUT", f"{url}/holds/1?pid={os.getpid()}", token=A)
    if not CONTROL:
        assert hold()[1] == {"held": True}
    for host in range(3):
        c.reload(host, ops, "" if "--remove" in sys.argv else tenant("ops", A))
    if CONTROL:
        hold()
    refused = code(c.call(1, "GET", url + "/flows/0/0", token=A))
    assert refused in ("forbidden", "unauthorized")
    freed = lambda: c.call(1, "GET", "/v1/coflows")[1] == []
    first = until(freed, 15)
    c.stop(1), c.start(1)
    second = until(freed, 15)
finish(
    first and second,
    f"ops gets {refused}. The 2 s lease freed pay's coflow within 15 s: {first}. After a restart: {second}",
)
