#!/usr/bin/env python3
"""A reload of an older host list removes a live host for good, if that is cut off just then.

Promise: P5, "cutting off ... a host may cost time, never a right answer". membership.md admits it: "The reload is
refused if the host answers, but one that is cut off looks like one that is stopped."

Steps: host 5 of six has a complete coflow's flow, and its source. Host 0 reloads a list that lacks the last line, during
a cut of some seconds. The list is put right, and the cut heals.
Expected: the reload is refused, or the host returns. Came: it is out for good, and no host gives the flow.
With --control there is no cut, and the same reload is refused.
"""

import os
import time
from pathlib import Path

from addressed import Site, heal
from machines import cut
from pool import limits
from rig import finish
from rigs.mishaps import CONTROL, read

with Site(6) as c:
    c.found(limits(host_timeout_ms=12_000))
    assert c.settled()
    data, hosts = os.urandom(10_000), Path(c.dir, "c/hosts.txt")
    url = c.submit(0, {"flows": [{"from": 5, "to": 5, "path": c.file("a", data)}]})[0]
    assert c.outcome(0, url, 10) == "complete"
    whole, began = hosts.read_text(), time.time()
    if not CONTROL:
        cut([5], range(5))
    hosts.write_text("".join(whole.splitlines(True)[:-1]))
    reloaded = c.call(0, "POST", "/v1/host/reload")[0]
    heal()
    seconds = time.time() - began
    hosts.write_text(whole)
    undone = c.call(0, "POST", "/v1/host/reload")[0]
    time.sleep(5)
    standing = c.standings(0)[5]
    reads = [read(c, 5, url, data), read(c, 0, url, data, query="?anywhere=true")]
finish(
    standing == "active" and {*reads} <= {"ok", "unavailable"} or reads[1] == "ok",
    f"the reload gave {reloaded} in {seconds:.1f} s, and that of the whole list {undone}. "
    f"Host 5 is {standing}. Reads there and anywhere give {reads}",
)
