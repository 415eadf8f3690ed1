#!/usr/bin/env python3
"""docs/guarantees.md: "With two copies, the sources and any one host or rack may be destroyed after the verdict. The
next may go once the status has no `at_risk`."

One holder is destroyed. A second later the operator asks for the status, and destroys the other once it has no `at_risk`.
Expected: the flow survives. Came: that first status has no `at_risk`, and the flow is lost. All times are the defaults.
With --control the operator first asks after 8 s.
"""

import os
import sys
import time

from addressed import Site
from pool import until
from rig import finish

with Site(9) as c:
    c.found(label=lambda host: " rack=r%d" % (host % 3))
    c.settled()
    data, second = os.urandom(20_000), 0
    flows = [{"from": 0, "to": 1, "path": c.file("f", data)}]
    while second == 0:
        url = c.submit(0, {"flows": flows, "copies": 2})[0]
        assert c.outcome(0, url, 30) == "complete"
        holders = c.call(0, "GET", url + "/flows")[1]["receivers"][0]["holders"]
        [second] = {it["host"] for it in holders} - {1}
    os.unlink(flows[0]["path"])
    c.kill(1)
    began = time.time()
    time.sleep(8 if "--control" in sys.argv else 1)

    def is_safe():
        status = c.call(0, "GET", url)[1]
        return status.get("state") == "complete" and not status.get("at_risk")

    assert until(is_safe, 60)
    waited = time.time() - began
    c.kill(second)
    got = c.call(0, "GET", url + "/flows/0/0?anywhere=true", timeout=20)[1]
    risk = c.call(0, "GET", url)[1].get("at_risk")
finish(
    got == data,
    f"no at_risk {waited:.1f} s after a holder's end; without the other, the read gives "
    f"{'the bytes' if got == data else got}, and at_risk is {risk}",
)
