#!/usr/bin/env python3
"""docs/storage.md: a flow that may be on an unmounted disk gives "unavailable". docs/guarantees.md: one verdict.

Within an hour of init, three hosts get a second disk. At that restart their first disks are not mounted yet. Nothing is wiped.

Expected: "unavailable". Came: a complete coflow is "not_found", and its ID is admitted again and fails.

--control has the first disks mounted in time.
"""

import sys

from pool import until
from rig import finish
from rigs.second_disk import SecondDisk

control = "--control" in sys.argv

with SecondDisk(3) as c:
    old = c.found_on_a()
    url, data = c.save(1, 0, 50_000)
    for host in range(3):
        c.stop(host)
    for host in range(3):
        control or old[host].detach()
        c.start_with(host, "ab")
    until(lambda: c.outcome(0, url, 0) != "unavailable", 2)
    away = c.outcome(0, url, 0)
    c.call(0, "PUT", url, {"open": True}, timeout=1)
    c.call(0, "POST", url + "/cancel", timeout=1)
    for host in range(3):
        control or old[host].mount()
    look = lambda: (c.outcome(0, url, 0), c.check(0, url, data))
    is_back = until(lambda: look() == ("complete", "ok"), 60)
    back = look()
finish(
    away in ("complete", "unavailable") and is_back,
    f"a complete coflow is {away} while its disks are away. With them back, its status and read give {back}",
)
