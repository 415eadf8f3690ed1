#!/usr/bin/env python3
# Expected to fail
"""docs/membership.md: a drain lasts "even after a restart, until drain --cancel".

A host is drained without `--wait`, and gets back a second disk that has missed that. At that restart its first disk is not mounted.

Expected: it refuses coflows. Came: it takes them until that disk is back.

--control has the first disk mounted in time.
"""

import sys

from rig import finish
from rigs.second_disk import SecondDisk

with SecondDisk(3) as c:
    old = c.found_on_a()
    c.outdate_b(0)
    assert c.command(0, "drain")
    c.stop(0)
    c.mend_b(0)
    "--control" in sys.argv or old[0].detach()
    c.start_with(0, "ab")
    assert c.settled()
    flows = [{"from": 1, "to": 0, "path": c.file("x", b"x")}]
    code = c.submit(1, {"flows": flows})[2].get("code")
finish(code == "draining", f"a coflow to the drained host gets the error {code}")
