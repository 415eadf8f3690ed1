#!/usr/bin/env python3
"""docs/operating.md, "Replace keys": a host that joined with a token keeps its number and its flows, though the token is revoked."""

import os
from pathlib import Path

from pool import Pool, until
from rig import finish

JOINED = 3

with Pool(3) as c:
    c.boot()
    assert c.join(JOINED, 0) == JOINED
    url, data = c.save(0, JOINED, 1000)
    assert c.command(0, "token", "revoke", c.call(0, "GET", "/v1/tokens")[1][0]["id"])
    file, new = Path(c.home(JOINED), "host.key"), os.urandom(32).hex()
    file.write_text(file.read_text() + new)
    assert c.command(JOINED, "reload") is not None
    file.write_text(new)
    changed = until(lambda: c.command(JOINED, "reload") is not None, 20)
    c.stop(JOINED), c.start(JOINED)
    got = (
        changed,
        c.call(JOINED, "GET", "/v1/host")[1]["host"],
        c.check(JOINED, url, data),
    )
finish(got == (True, JOINED, "ok"), f"the key changed, the number and the read: {got}")
