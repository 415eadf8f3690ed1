#!/usr/bin/env python3
"""An elastic fleet loses scattered hosts by the dozen, and must be rid of them as fast.

Of 100 hosts in 10 racks, some die, each in another rack. No coflow has ever been submitted, so none can need them.
They are removed. One list without them is rolled out, and must be taken.

Trigger: three have died. With --control two have."""

import sys
import time

from rig import Cluster, finish

GONE = [10, 50, 90][: 2 if "--control" in sys.argv else 3]
with Cluster(100) as c:
    c.boot(label=lambda host: " rack=r%d" % (host // 10))
    time.sleep(5)
    for host in GONE:
        c.kill(host)
    for host in GONE:
        assert c.call(0, "DELETE", f"/v1/hosts/{host}")[0] == 204
    kept = [
        line
        for line in open(c.dir + "/c/hosts.txt")
        if line.split()[0] not in map(str, GONE)
    ]
    open(c.dir + "/c/hosts.txt", "w").writelines(kept)
    refusals = [
        body["message"]
        for status, body in (
            c.call(host, "POST", "/v1/host/reload") for host in c.daemons
        )
        if status != 204
    ]
    print(*refusals[:1])
finish(
    not refusals,
    "%d of %d live hosts refuse a list without %d dead ones"
    % (len(refusals), 100 - len(GONE), len(GONE)),
)
