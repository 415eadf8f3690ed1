#!/usr/bin/env python3
"""B4, B7, F21, and failures.md: a host whose store is a copy "votes on nothing and warns, until it has the present
membership or an operator accepts the restore".

Founder 0 and transient host 1 run, and 0 is backed up. Host 1 is paused while stable hosts 2 and 3 join and complete a
coflow. Host 0 is restored from the files (which lack `witness`, as failures.md asks) while 2 and 3 are stopped, and host 1
wakes. Nobody runs `restore accept`. Then 2 and 3 start again.

Expected: only `unavailable` or `complete`. Came: host 0 accepts its own restore, denies the coflow, gives its
ID a second verdict, and never rejoins 2 and 3.

`--control` wakes host 1 only after 2 and 3 are back. `--cut` cuts hosts off instead of pausing and stopping them.
`--plain` has no growth and no fault but the restore: the lone stable host must wait for `restore accept`, and does not.
"""

import glob
import os
import shutil
import sys

from addressed import Site, heal
from machines import cut
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL, join, said

CUT, PLAIN = "--cut" in sys.argv, "--plain" in sys.argv
LATER = [] if PLAIN else [2, 3]

with Site(1) as c:
    c.found(limits(call_timeout_ms=3_000))
    token = c.token()
    join(c, [1], transient=True)
    c.stop(0)
    shutil.copytree(c.home(0) + "/data", c.home(0) + "/backup")
    c.start(0)
    assert c.settled()
    cut([1], [0, 2, 3]) if CUT else c.pause(1) if CONTROL or not PLAIN else None
    for host in LATER:
        c.machine(host, token, [0])
        c.start(host)
    assert c.settled([0, *LATER])
    url, data = c.save(*(LATER or [0, 0]), 1000)

    c.kill(0)
    c.wipe(0)
    for path in glob.glob(c.home(0) + "/*witness") * (not PLAIN):
        os.unlink(path)
    if CUT:
        heal()
        cut([0, 1], LATER)
    else:
        for host in LATER:
            c.stop(host)
    c.pause(1) if CONTROL else c.wake(1)
    c.start_on("backup")
    if until(lambda: c.outcome(0, url, 0) != "unavailable", 15):
        print("host 0 says", c.outcome(0, url, 0))
        c.call(0, "PUT", url, {"open": True})
        c.call(0, "POST", url + "/cancel")
    early = said(c.call(0, "GET", url))

    heal()
    for host in LATER * (not CUT):
        c.start(host)
    if not PLAIN:
        c.settled([0, *LATER], 30)
        c.wake(1)
    late = {host: c.outcome(host, url, 0) for host in [0, *LATER]}
    print("warnings:", {host: c.info(host).get("warnings") for host in late})
finish(
    early == "unavailable" and set(late.values()) <= {"unavailable", "complete"},
    f"with no `restore accept`, a complete coflow is {early} at the restored host, and in the end {late}",
)
