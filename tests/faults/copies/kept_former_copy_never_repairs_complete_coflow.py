#!/usr/bin/env python3
"""B14, D30: `data_lost` is for a flow whose "copy and source" are gone. docs/lost-hosts.md: the old host "keeps its saved
flows, since their sources may be gone, until the coflow is complete and the stand-in has read them back", and a
stand-in "fetches the flows from a host that holds them". D37: `drain --move` copies what the host has.

Host 3 saves a flow and goes down. It is rerouted to host 4, the coflow completes, and the source is deleted. Host 4
dies for good and is removed. Host 3 returns with its sound copy, and the owner reroutes host 4 to host 2.
Expected: the flow is read, and host 3 can be drained. Came: `data_lost`, and host 3's drain never ends.
With --control host 4 stays.
"""

import os
import time

from pool import Pool, limits, until
from rig import finish
from rigs.copies import CONTROL, read, submit

with Pool(5) as c:
    c.boot(limits(host_timeout_ms=8000))
    url, data, paths = submit(c, [(1, 3)], open=True)

    def reroute(old, new):
        moves = {"receivers": [{"from": old, "to": new}]}
        assert c.call(0, "PUT", f"{url}/reroutes/{old}", moves)[0] == 200

    assert read(c, 3, url, 0, data) == "ok"
    c.kill(3)
    reroute(3, 4)
    c.call(0, "POST", url + "/seal")
    assert c.outcome(0, url, 30) == "complete"
    os.unlink(paths[0])
    if not CONTROL:
        c.kill(4)
    c.start(3)
    if not CONTROL:
        assert until(lambda: c.command(0, "hosts", "remove", 4) is not None, 20)
    time.sleep(3)
    reroute(4, 2)
    until(lambda: read(c, 2, url, 0, data) == "ok", 10)
    reads = {host: read(c, host, url, 0, data) for host in c.daemons}
    kept = any(
        data[0][5000:5016] in open(it, "rb").read() for it in c.segments("data", 3)
    )
    drained = c.command(3, "drain", "--move", "--wait", seconds=20) is not None
finish(
    "ok" in reads.values() and drained,
    f"reads give {reads}; host 3 has the bytes: {kept}; its drain has ended: {drained}",
)
