#!/usr/bin/env python3
# Needs a quiet machine
"""A tenant's withdrawals take memory on every keeper that no quota or portion counts.

Promise (docs/configuration.md): a tenant may have as many bytes of compressed manifests as its `max_bytes`.
docs/limits.md: a host gives each tenant a portion "so that none can take everything". The brief: a host's
state must stay bounded.

Steps: a tenant with `max_bytes` of 100 kB opens two independent coflows, and withdraws 150,000 batches that
it never added.

Expected: it is refused after a while, or a keeper grows by under 20 MiB.
Came: every call is taken, and every keeper grows by about 350 bytes for each. The only limit is a million
for each coflow.

--control withdraws one batch of each coflow as often.
"""

from rig import Cluster, finish
from rigs.stress import CONTROL, flood, mib

TOKEN = "a-tenants-long-token"

with Cluster(3) as c:
    c.boot(
        lambda _, text: (
            text + f'\n[[tenants]]\nname = "a"\ntoken = "{TOKEN}"\nmax_bytes = 100000\n'
        )
    )
    urls = [
        c.submit(0, {"open": True, "independent": True}, token=TOKEN)[0]
        for _ in range(2)
    ]
    before = mib(c, 1)
    calls = (
        (0, "DELETE", f"{urls[n % 2]}/batches/{0 if CONTROL else n}", None)
        for n in range(150_000)
    )
    codes = flood(c, calls, 200, TOKEN)
    assert codes["open"], codes
    grown = mib(c, 1) - before
    finish(
        grown < 20,
        f"the calls gave {dict(codes)}, and another keeper grew by {grown} MiB",
    )
