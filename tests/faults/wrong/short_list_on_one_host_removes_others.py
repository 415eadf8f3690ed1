#!/usr/bin/env python3
"""One host reloads a host list that lacks lines (an older or cut-short file), and a second later the right one. No saved flow may be lost for that. It is cut off meanwhile."""

import sys
import time

from addressed import Site, heal
from machines import cut
from rig import finish

N = 8
HOST, KEPT = (3, 4) if "--steward" in sys.argv else (0, 2)
with Site(N) as c:
    c.found()
    time.sleep(2)
    url, data = c.save(0, N - 1, 100)
    path = c.dir + "/c/hosts.txt"
    whole = open(path).read()
    cut([HOST], set(range(N)) - {HOST})
    open(path, "w").write(
        "".join([l for l in whole.splitlines(True) if l[0].isdigit()][:KEPT])
    )
    print(c.call(HOST, "POST", "/v1/host/reload"))
    time.sleep(1)
    open(path, "w").write(whole)
    print(c.call(HOST, "POST", "/v1/host/reload"))
    heal()
    time.sleep(15)
    got = c.check(N - 1, url, data)
    finish(
        got == "ok",
        f"the flow on host {N - 1} gives {got}; {c.info(N - 1)['warnings']}; active: {[it['host'] for it in c.call(0, 'GET', '/v1/hosts')[1]]}",
    )
