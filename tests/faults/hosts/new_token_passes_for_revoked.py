#!/usr/bin/env python3
# Expected to fail
"""Once a cluster has made 256 tokens, an evicted host whose peers were replaced never returns, even with a good token.

Promise (membership.md): a host that "Runs again after its eviction: It returns, with its number and its flows", and
"If its peers have new addresses or keys too, it finds them through its seeds".

Steps: 255 tokens are made and revoked, as a daily rotation does in nine months. With --control they are 200. A transient
host joins, saves a flow and stops. The stable host is replaced. The transient one starts again, with the new seed and
a new, good token.

Expected: it serves its flow within 40 s. Came: it ignores the seed's answers for good."""

import re
import sys

from addressed import Site, at
from pool import limits, until
from rig import finish

with Site(1) as c:
    c.found(limits(evict_after_ms=5_000, call_timeout_ms=5_000))
    for _ in range(200 if "--control" in sys.argv else 255):
        assert c.call(0, "DELETE", "/v1/tokens/" + c.token()["id"])[0] == 204
    c.machine(1, c.token(), [0], transient=True)
    c.start(1)
    assert c.settled()
    url, data = c.save(1, 1, 1_000)
    c.stop(1)

    token = c.token()
    c.machine(2, token, [0])
    c.start(2)
    assert c.settled() and c.command(0, "leave")
    c.stop(0)

    c.edit(1, lambda text: re.sub("token = .*", "token = '%s'" % token["token"], text))
    c.edit(1, lambda text: text.replace(at(0), at(2)))
    c.start(1)
    until(lambda: c.check(1, url, data) == "ok", 40)
    standing, read = c.standings(2)[1], c.check(1, url, data)
finish(read == "ok", "host 1 is %s. A read of its flow gives: %s" % (standing, read))
