#!/usr/bin/env python3
"""docs/security.md: "A tenant that the sending host does not list" may send "Nothing", and "A reload that takes ...
a tenant from a host also applies to sources that are being sent or awaited".

Steps: host 1 lists `etl` with a quota of 1 MB, and is then reloaded without it. `etl` keeps 20 MB on host 0, and submits
there a flow from host 1 whose source is that kept flow.
Expected: `source_forbidden`, as for a file. Came: host 1 fetches and stores the 20 MB, and sends them.
With --control the source is a file."""

import os

from rig import finish
from rigs.tenants import CONTROL, A, B, Guarded, tenant

with Guarded(3) as c:
    etl = lambda host: tenant(
        "etl", A, roots=[c.root], **({"max_bytes": 10**6} if host == 1 else {})
    )
    c.boot(lambda host, text: text + etl(host) + tenant("pay", B))
    c.reload(1, etl(1), "")
    data = os.urandom(20_000_000)
    kept = c.submit(0, {"open": True, "independent": True}, token=A)[0]
    path = c.call(0, "PUT", kept + "/batches/0/bytes", data, token=A)[1]["paths"][0]
    flows = [{"from": 1, "to": 2, "path": c.file("a", data) if CONTROL else path}]
    url, status, body = c.submit(0, {"flows": flows}, token=A)
    outcome = c.outcome(0, url, 20, token=A) if status == 200 else body["code"]
    sent = c.call(1, "GET", "/v1/host")[1]["counters"]["bytes_sent"]
finish(
    outcome != "complete",
    f"the coflow is {outcome}, and the host that does not list its tenant sent {sent} bytes",
)
