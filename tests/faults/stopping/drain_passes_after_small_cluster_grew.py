#!/usr/bin/env python3
"""docs/operating.md: `drain --wait` "returns when the host's coflows are released and the other keepers can do without it".

No fault. A cluster of two hosts (`--from N`) grows to six, as the manual says. Hosts 4 and 5 hold complete coflows. Host 0 is drained. If that says
that it can be removed, it is stopped, and every coflow must still answer. With `--control` the cluster begins with three hosts."""

import sys
import time

from growth import Growing, at_once
from rig import finish

OLD = int(sys.argv[-1]) if "--from" in sys.argv else 3 if "--control" in sys.argv else 2

with Growing(OLD) as c:
    c.boot_with()
    c.grow()
    may_go = c.command(0, "drain", "--wait", seconds=10)
    if may_go:
        c.kill(0)
    time.sleep(3)
    states, new = c.answers()
    later = ""
    if may_go:
        path = c.dir + "/c/hosts.txt"
        lines = [it for it in open(path) if it.split()[:1] != ["0"]]
        open(path, "w").writelines(lines)
        reloads = [c.command(host, "reload") for host in c.daemons]
        waits = at_once(
            lambda host: c.command(host, "reload", "--wait", seconds=20), c.daemons
        )
        later = ". Its removal's reloads pass: %s, %s. Then they answer %s and %s" % (
            all(reloads),
            all(waits),
            *c.answers(),
        )
finish(
    set(states) == {"complete"} and max(new) < 300,
    "host 0 can be removed: %s. Then complete coflows answer %s, and new ones get %s%s"
    % (may_go, states, new, later),
)
