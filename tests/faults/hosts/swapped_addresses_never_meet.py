#!/usr/bin/env python3
"""Two hosts that restart at each other's addresses never find each other, although the seeds name both addresses.

Promise (membership.md): a host that "Starts at another address ...: The cluster follows ... If its peers have new
addresses or keys too, it finds them through its seeds or its host list".

Steps: a founder and a host that joined, as under the Helm chart. Both stop, and each starts at the other's address.
With --control they start at two unused addresses, which the seeds name too.

Expected: a complete coflow can be read within 40 s. Came: both answer `unavailable` for good, with no warning."""

import re
import sys

from addressed import Site, at
from pool import limits
from rig import finish

places = (2, 3) if "--control" in sys.argv else (1, 0)
with Site(1) as c:
    c.found(limits(call_timeout_ms=5_000))
    c.machine(1, c.token(), range(4))
    c.start(1)
    assert c.settled()
    url, data = c.save(0, 1, 1_000)
    c.stop(0)
    c.stop(1)
    hosts = open(c.dir + "/c/hosts.txt").read()
    open(c.dir + "/c/hosts.txt", "w").write(hosts.replace(at(0), at(places[0])))
    c.edit(
        1, lambda text: re.sub("address = .*", "address = '%s'" % at(places[1]), text)
    )
    c.start(0)
    c.start(1)
    c.settled(seconds=40)
    state, read = c.outcome(0, url, 0), c.check(1, url, data)
finish(
    (state, read) == ("complete", "ok"),
    "at the new addresses the coflow is: %s. A read gives: %s" % (state, read),
)
