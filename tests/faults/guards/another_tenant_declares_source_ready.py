#!/usr/bin/env python3
"""docs/api.md: with `Tagflow-Key`, "only calls with the same tenant and key may use" a coflow. docs/operating.md:
"A tenant cannot use another's coflows".

Steps: the daemon cannot see writers (another user's file, no CAP_LEASE), so a late source waits for `ready`. `pay`'s late
file has its name while half is written. `etl` calls `ready` on `pay`'s coflow. `pay` then finishes, and calls `ready`.
Expected: `etl`'s call has no effect, and the flow is whole. Came: 204, and the coflow completes with half of the file.
With --control `etl` makes no call."""

import os
import time

from rig import Unprivileged, finish
from rigs.tenants import CONTROL, A, B, Guarded, code, tenant


class Both(Unprivileged, Guarded):
    pass


with Both(2) as c:
    os.mkdir(c.root + "/pay")
    c.boot(
        lambda _, text: (
            text + tenant("etl", A) + tenant("pay", B, roots=[c.root + "/pay"])
        )
    )
    pay, data, path = {"token": B, "key": "k"}, os.urandom(200_000), c.root + "/pay/out"
    url, status, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": path, "late": True}]}, **pay
    )
    assert status == 200
    with open(path + ".tmp", "wb", buffering=0) as out:
        out.write(data[:100_000])
        os.rename(path + ".tmp", path)
        time.sleep(3)
        assert c.outcome(0, url, 0, **pay) == "running"
        said = None if CONTROL else code(c.call(0, "POST", url + "/ready", token=A))
        time.sleep(3)
        out.write(data[100_000:])
    c.call(0, "POST", url + "/ready", **pay)
    outcome, body = (
        c.outcome(0, url, 10, **pay),
        c.call(1, "GET", url + "/flows/0/0", **pay)[1],
    )
finish(
    body == data,
    f"etl's `ready` gave {said}. pay's coflow is {outcome}, with {len(body)} of {len(data)} bytes",
)
