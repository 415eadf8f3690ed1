#!/usr/bin/env python3
# Mechanism: SIGSTOP
"""docs/copies.md, of an undecided coflow whose receiver has left: "Until then the old receiver is not reported
as trouble, and its reroute gives `conflict`", unless the copy lacks a flow or a stand-in's bytes differ.
docs/lost-hosts.md: a rerouted host "may only be paused, and that mistake costs only time".

Host 3 has an open coflow's saved flows, one of which it sent itself. It leaves, and another host takes them over.
That host is paused until the owner hears of trouble. The owner reroutes the receiver that is named, and the
paused host is woken at once.
Expected: every saved flow can still be read on some host. Came: host 3 is named, the reroute is taken, and the
woken host deletes the only copy. The coflow fails with `host_lost`.
With --control nothing is paused.
"""

import os

from addressed import Site
from pool import limits
from rig import finish
from rigs.copies import CONTROL, holders, read, submit

with Site(7) as c:
    c.found(limits(host_timeout_ms=16000))
    c.settled()
    url, data, paths = submit(c, [(3, 3), (1, 3)], open=True)
    assert [read(c, 3, url, it, data) for it in range(2)] == ["ok", "ok"]
    assert c.command(3, "leave")
    c.kill(3)
    c.wipe(3)
    os.unlink(paths[0])
    [heir] = [
        host for host, it in holders(c, url).items() if it == "whole" and host != 3
    ]
    owner, *_, spare = (it for it in c.daemons if it != heir)
    if not CONTROL:
        c.pause(heir)
    known = f"silent:{heir},slow:{heir}"
    status = c.call(owner, "GET", f"{url}?wait_ms=10000&until=trouble&known={known}")[1]
    troubles, answer = [it["host"] for it in status.get("troubles", [])], None
    if 3 in troubles:
        moves = {"receivers": [{"from": 3, "to": spare}]}
        answer = c.call(owner, "PUT", url + "/reroutes/0", moves)[0]
    c.wake(heir)
    c.call(owner, "POST", url + "/seal")
    verdict = c.outcome(owner, url, 50)
    reads = {host: read(c, host, url, 0, data) for host in c.daemons}
finish(
    "ok" in reads.values(),
    f"host {heir} had the flows; troubles {troubles}, reroute {answer}, verdict {verdict}, flow 0: {reads}",
)
