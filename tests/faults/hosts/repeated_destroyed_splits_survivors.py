#!/usr/bin/env python3
"""`hosts destroyed` is safe to repeat at another host, also when no voter of the root is left.

All six voters of the root die, in a cluster of nine. The operator accepts the loss on the three survivors, and gives the
same true `hosts destroyed` on all at once, as a tool for fleets would.
Expected: one cluster goes on, and old coflows answer.
One whose keepers are all dead answers `conflict`. The command may be refused on some hosts.
With --control it is given on one survivor only.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import addressed
from pool import limits
from rig import finish
from rigs import operating

CONTROL = "--control" in sys.argv


class Site(addressed.Site, operating.Site):
    pass


with Site(9) as c:
    c.found(limits(call_timeout_ms=3000, host_timeout_ms=8000))
    c.token()
    assert c.settled()
    dead = c.membership(0)["root"]
    live = [it for it in range(9) if it not in dead]
    urls = [c.save(*live[:2], 1000, issued=True)[0] for _ in range(20)]
    time.sleep(1.5)
    for host in dead:
        c.kill(host)
    for host in live:
        c.restore("accept", host)
    declare = lambda host: c.run(host, "hosts", "destroyed", *dead, seconds=25)[0]
    with ThreadPoolExecutor(20) as pool:
        statuses = list(pool.map(declare, live[:1] if CONTROL else live))
        if 0 not in statuses:
            statuses.append(declare(live[0]))
        is_whole = c.settled(seconds=30)
        answers = Counter(pool.map(lambda url: c.outcome(live[0], url, 0), urls))
    roots = {it: c.membership(it)["root"] for it in live}
    for host in live:
        print(host, *c.info(host)["warnings"])
finish(
    is_whole and set(answers) <= {"complete", "conflict"},
    f"the commands gave {statuses}. Each survivor's root: {roots}. Complete coflows answer {dict(answers)}",
)
