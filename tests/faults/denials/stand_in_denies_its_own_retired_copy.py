#!/usr/bin/env python3
"""B18: "Saved flows can be read until the release, even those of a failed coflow". docs/copies.md, of two copies: if
the coflow fails, "both hosts serve what they have saved".

An open coflow with two copies has saved a flow on both hosts. The receiver dies, and the source is gone. The owner
reroutes the receiver to the host that has the second copy, and the coflow fails.
Expected: that host serves its copy. Came: it gives `source_missing` for good, with the flow on its disk.
With --control another host stands in, and the same copy is served.
"""

import os
import time

from pool import Pool, limits, until
from rig import finish
from rigs.copies import CONTROL, holders, read, submit

with Pool(5) as c:
    c.boot(limits(host_timeout_ms=8000))
    url, data, paths = submit(c, [(it, 1) for it in (0, 2, 3, 4)], open=True, copies=2)
    assert read(c, 1, url, 0, data) == "ok"
    time.sleep(1)
    [second] = [it for it in holders(c, url) if it != 1]
    c.kill(1)
    os.unlink(paths[0])
    time.sleep(2)
    to = max({2, 3} - {second}) if CONTROL else second
    c.call(0, "PUT", url + "/reroutes/0", {"receivers": [{"from": 1, "to": to}]})
    verdict = c.outcome(0, url, 30)
    good = until(lambda: read(c, second, url, 0, data, timeout=5) == "ok", 12)
    reads = {host: read(c, host, url, 0, data, timeout=5) for host in c.daemons}
    kept = any(
        data[0][5000:5016] in open(it, "rb").read() for it in c.segments("data", second)
    )
finish(
    good,
    f"the verdict is {verdict}; host {second} has the bytes: {kept}; reads give {reads}",
)
