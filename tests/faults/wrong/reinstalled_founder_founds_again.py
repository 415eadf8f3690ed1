#!/usr/bin/env python3
"""P2: one verdict. docs/membership.md: "An empty disk never founds a cluster".

One host founds a cluster, and three join. Its machine is then lost. A new one gets the files that docs/operating.md has an
operator keep, as `init` wrote them. It must not deny a complete coflow.
"""

import shutil
from pathlib import Path

from pool import Pool, limits
from rig import finish

with Pool(1) as c:
    home, kept = Path(c.home(0)), {}

    def keep(host, text):
        kept.update({file.name: file.read_bytes() for file in home.glob("host.*")})
        return limits(call_timeout_ms=2000)(host, text)

    c.boot(keep)
    kept["tagflow.toml"] = (home / "tagflow.toml").read_bytes()
    for name in (1, 2, 3):
        c.join(name, 0)
    url = c.submit(1, {"flows": [{"from": 1, "to": 2, "path": c.file("a", b"x")}]})[0]
    assert c.outcome(1, url, 30) == "complete"
    c.kill(0)
    shutil.rmtree(home)
    home.mkdir()
    for name, content in kept.items():
        (home / name).touch(0o600)
        (home / name).write_bytes(content)
    c.start(0)
    body = c.call(0, "GET", url)[1]
said = body.get("state") or body["code"]
finish(said in ("complete", "unavailable"), f"the new machine says {said}")
