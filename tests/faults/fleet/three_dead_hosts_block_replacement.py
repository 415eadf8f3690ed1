#!/usr/bin/env python3
"""A few dead hosts are normal in a large fleet, and replacing a machine must work beside them.

Of 60 hosts in 10 racks, host 7 dies, and so do three others in three racks. A new machine joins, and host 7 is removed.
The new one must save a flow within eight host timeouts."""

import time

from pool import Pool, limits
from rig import finish

DEAD, TIMEOUT_S = [20, 30, 40], 5
with Pool(60) as c:
    c.boot(limits(host_timeout_ms=1000 * TIMEOUT_S), lambda it: " rack=r%d" % (it // 6))
    c.save(1, 2, 10_000)
    time.sleep(3)
    for host in [7, *DEAD]:
        c.kill(host)
    start = time.time()
    assert c.join(60, 0, rack="r1") == 60 and c.command(0, "hosts", "remove", 7)
    flows = [{"from": 1, "to": 60, "path": c.file("a", b"saved")}]
    url = "/v1/coflows/" + c.call(60, "POST", "/v1/ids")[1]["id"]
    c.call(60, "PUT", url + "?wait_ms=10000", {"flows": flows})
    read, took = c.check(60, url, b"saved"), time.time() - start
finish(
    read == "ok" and took < 8 * TIMEOUT_S,
    "beside three dead hosts, a read at the new one gives %s after %.0f s"
    % (read, took),
)
