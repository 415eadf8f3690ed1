#!/usr/bin/env python3
# Upgrades from b0b15fdf
"""docs/membership.md: "A manifest that names a host which has left is refused, unless it repeats a call that took effect."

Under the release that TAGFLOW_OLD names, a coflow completes, and its sender is removed, as step 1 of docs/upgrades.md
advises for a dead host. After the upgrade the owner repeats its submission.

Expected: the status. Came: `bad_manifest`, which says that nothing was admitted. `--control` runs this release throughout.
"""

import os
import sys
import time

import rig
from rigs.operating import Site, sh

NEW = rig.BINARY
if "--control" not in sys.argv:
    rig.BINARY = os.environ["TAGFLOW_OLD"]
with Site(4) as c:
    c.boot()
    manifest = {"flows": [{"from": 3, "to": 1, "path": c.file("a", b"hello")}]}
    url = c.submit(0, manifest)[0]
    assert c.outcome(0, url, 20) == "complete"
    time.sleep(2)
    c.stop(3)
    sh(f"sed -i '/^3 /d' {c.dir}/c/hosts.txt")
    for host in range(3):
        c.must(host, "reload")
    c.settles(8)
    for host in range(3):
        c.stop(host)
    rig.BINARY = NEW
    for host in range(3):
        c.start(host)
    assert c.settles() and c.check(1, url, b"hello") == "ok"
    status, answer = c.call(0, "PUT", url, manifest)
rig.finish(
    status == 200,
    f"the repeat of a complete coflow's submission gives {answer.get('state') or answer}",
)
