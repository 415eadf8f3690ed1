#!/usr/bin/env python3
# Mechanism: SIGKILL
"""docs/copies.md, invariant 4: "A whole copy goes only once as many others as the coflow wants are whole, answer, and
say that they have every flow now." Invariant 7: "A leaving host stays until live holders have all that it sent and holds."

Host 1 sends an open coflow to host 3, and leaves in the proper way, so the source is gone. Host 3 starts to leave too,
and its flow is copied. While `leave` still waits for a verdict, the new holder is destroyed. The owner then seals.
Expected: host 3, which runs and has the flow, keeps it until a live host has it. Came: it deletes the flow at the
verdict, on the dead holder's old report, and `leave` says that it can be stopped. The complete coflow's flow is lost.
With --control the owner seals 10 s after the death, when that has been noticed.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from addressed import Site
from pool import until
from rig import finish
from rigs.copies import CONTROL, holders, read, submit

with Site(8) as c:
    c.found()
    c.settled()
    url, data, paths = submit(c, [(1, 3)], open=True, at=3)
    assert read(c, 3, url, 0, data) == "ok"
    assert c.command(1, "leave")
    c.kill(1)
    os.unlink(paths[0])
    leave = ThreadPoolExecutor().submit(c.command, 3, "leave", seconds=70)
    assert until(lambda: sorted(holders(c, url).values()) == ["leaving", "whole"], 10)
    [heir] = set(holders(c, url)) - {3}
    c.kill(heir)
    c.wipe(heir)
    time.sleep(10 if CONTROL else 2)
    assert read(c, 3, url, 0, data) == "ok" and not leave.done()
    owner = min(c.daemons)
    c.call(owner, "POST", url + "/seal")
    verdict = c.outcome(owner, url, 30)
    said = (leave.result() or "nothing").splitlines()[-1]
    reads = {host: read(c, host, url, 0, data, timeout=10) for host in c.daemons}
finish(
    "ok" in reads.values(),
    f"host {heir} was destroyed; verdict {verdict}; leave said {said!r}; reads: {reads}",
)
