#!/usr/bin/env python3
"""docs/api.md: with `Tagflow-Key`, "only calls with the same tenant and key may use" a coflow.

Every call on a coflow that /openapi.json has is made by another tenant, another key and no key, at its sender, its receiver
and a third host. A new call fails this script until it is in the table.
"""

import os

from rig import finish
from rigs.tenants import A, B, Guarded, code, tenant

PREFIX = "/v1/coflows/{id}"
FLOWS = {"flows": [{"from": 0, "to": 1, "path": "tagflow:filler"}]}
BODIES = {
    "PUT ": {"open": True, "independent": True},
    "PUT /batches/{number}": FLOWS,
    "PUT /batches/{number}/bytes": b"bytes",
    "PUT /batches/{number}/files": {"paths": ["tagflow:filler"]},
    "PUT /reroutes/{number}": {"receivers": [{"from": 1, "to": 2}]},
    "POST /read": {"flows": [{"batch": 0, "index": 0}]},
    "POST /partitions": {"first": 0, "end": 1},
}
# These say nothing of the coflow. `control/leases.rs` shows that they hold nothing.
SILENT = "DELETE /holds/{number}", "GET /hold"

with Guarded(3) as c:
    c.boot(lambda _, text: text + tenant("etl", A) + tenant("pay", B))
    pay, wrong = {"token": B, "key": "k"}, set()
    url = c.submit(0, BODIES["PUT "], **pay)[0]
    assert c.call(0, "PUT", url + "/batches/0", FLOWS, **pay)[0] == 200
    assert c.call(1, "GET", url + "/flows/0/0", **pay)[0] == 200
    paths = c.call(0, "GET", "/openapi.json")[1]["paths"]
    calls = [
        f"{method.upper()} {path.removeprefix(PREFIX)}"
        for path in paths
        if path.startswith(PREFIX)
        for method in paths[path]
    ]
    assert len(calls) >= 19
    for name in set(calls) - set(SILENT):
        method, path = name.format(number=0, batch=0, index=0).split(" ")
        for who in {"token": A, "key": "k"}, {"token": B, "key": "x"}, {"token": B}:
            for host in range(3):
                if "/holds" in path:
                    got = c.call(host, method, f"{url}{path}?pid={os.getpid()}", **who)[
                        1
                    ]["held"]
                else:
                    got = code(
                        c.call(host, method, url + path, BODIES.get(name), **who)
                    )
                has_no_source = (path, host, got) == ("/ready", 2, 204)
                if got not in ("forbidden", False) and not has_no_source:
                    wrong.add((name, got))
    assert c.outcome(0, url, 0, **pay) == "open"
finish(not wrong, f"of {len(calls)} calls, these were not forbidden: {sorted(wrong)}")
