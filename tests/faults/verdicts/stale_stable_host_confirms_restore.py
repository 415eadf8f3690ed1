#!/usr/bin/env python3
"""B4, B7, F21, and failures.md: a host whose store is a copy "votes on nothing and warns, until it has the present
membership or an operator accepts the restore. One such host stops the whole generation".

Three founders run, and 0 and 1 are backed up. Host 2 is switched off. Six more stable hosts join, and coflows complete.
After a stop of the whole cluster, 0 and 1 are restored from their files (which lack `witness`, as failures.md asks) and get
`restore mark`. The three founders start first, and the others a little later. Nobody runs `restore accept`.

Expected: only `unavailable` or `complete`. Came: host 2, which missed the growth, confirms the copies. They deny complete
coflows, and give their IDs second verdicts.

`--control` leaves host 2 off. `--cut` has the later hosts run on behind a cut.
`--six` has six founders, of which five are restored. The later hosts then run throughout, with no cut, and the fork lasts.
"""

import glob
import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

from addressed import Site, heal
from machines import cut
from pool import limits, until
from rig import finish

CONTROL, CUT, SIX = ("--" + it in sys.argv for it in ("control", "cut", "six"))
STALE = 5 if SIX else 2
RESTORED, LATER = list(range(STALE)), list(range(STALE + 1, STALE + 7))

with Site(STALE + 1) as c, ThreadPoolExecutor(9) as pool:
    c.found(limits(call_timeout_ms=3_000))
    token = c.token()
    assert c.settled()
    for host in RESTORED:
        c.stop(host)
        shutil.copytree(c.home(host) + "/data", c.home(host) + "/backup")
        c.start(host)
        assert c.settled()
    c.stop(STALE)
    for host in LATER:
        c.machine(host, token, [0, 1])
        c.start(host)
    assert c.command(0, "hosts", "transient", STALE, "--wait") is not None
    assert c.settled(RESTORED + LATER)
    url, data = c.save(*LATER[:2], 1000)

    for host in RESTORED:
        c.stop(host)
        c.wipe(host)
        os.rename(c.home(host) + "/backup", c.home(host) + "/data")
        for path in glob.glob(c.home(host) + "/*witness"):
            os.unlink(path)
        c.restore("mark", host)
    away = LATER * (not SIX)
    if CUT:
        cut([*RESTORED, STALE], away)
    for host in away * (not CUT):
        c.stop(host)
    for host in RESTORED:
        c.start(host)
    back = lambda: c.start(STALE)
    CONTROL or back()
    early = []
    if until(lambda: c.outcome(0, url, 0) != "unavailable", 15):
        early.append(c.outcome(0, url, 0))
        c.call(0, "PUT", url, {"open": True})
        c.call(0, "POST", url + "/cancel")
    early.append(c.outcome(0, url, 0))

    heal()
    for host in away * (not CUT):
        c.start(host)
    c.settled(seconds=30)
    hosts = sorted(c.daemons)
    late = dict(zip(hosts, pool.map(lambda it: c.outcome(it, url, 0), hosts)))
    print(
        "epochs:",
        [c.info(it).get("epoch") for it in hosts],
        "the flow:",
        c.check(LATER[1], url, data),
    )
finish(
    {*early, *late.values()} <= {"unavailable", "complete"},
    f"with no `restore accept`, a complete coflow is {early} at a restored host, and in the end {late}",
)
