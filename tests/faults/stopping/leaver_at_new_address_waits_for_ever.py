#!/usr/bin/env python3
"""membership.md: `leave` "waits until no group needs it", and a host that starts at another address is followed.

Host 1 of two is removed, and restarts at a new address before its groups have moved. `leave` must end there, and host 0 must then do without it.
"""

from pathlib import Path

from addressed import Site, at
from pool import limits, until
from rig import finish

with Site(2) as c:
    c.found(limits(call_timeout_ms=5000))
    assert c.settled()
    saved = [c.save(0, 0, 10)[0] for _ in range(5)]
    assert c.call(0, "DELETE", "/v1/hosts/1")[0] == 204
    c.kill(1)
    hosts = Path(c.dir, "c/hosts.txt")
    hosts.write_text(hosts.read_text().replace(at(1), at(9)))
    c.spawn(1)
    assert until(lambda: "host" in c.info(1), 30)
    said = c.command(1, "leave", seconds=40)
    c.stop(1)
    got = {c.outcome(0, url, 0) for url in saved}
finish(said and got == {"complete"}, f"leave said {said!r}, and the coflows are {got}")
