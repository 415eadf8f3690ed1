#!/usr/bin/env python3
"""P1: "A read gives one whole version of the source or an error, never short, empty or mixed data, even if it is
resumed." docs/api.md: "an `offset` alone ... is refused too if the flow may have had two versions".

An open coflow's receiver is drained with --move, so another host gets a copy of its flow. The sender is rerouted to a
stand-in with other bytes, which replace the flow on the receiver. The coflow is cancelled. A reader takes half of
the flow from the receiver, which then leaves. It resumes with `?offset=` at the host that `wrong_host` names.
Expected: the stand-in's bytes, or `source_changed`. Came: 200 with the rest of the replaced version.
With --control the drain starts only after the flow has been replaced.
"""

import os
import time

from addressed import Site
from pool import limits, until
from rig import finish, new_id
from rigs.copies import CONTROL, holders, submit


def hand_over():
    assert c.command(3, "drain", "--move") is not None
    assert until(lambda: sorted(holders(c, url).values()) == ["leaving", "whole"], 20)


with Site(7) as c:
    c.found(limits(host_timeout_ms=12000))
    c.settled()
    url, [old], _ = submit(c, [(1, 3)], open=True)
    assert until(lambda: c.call(0, "GET", url)[1]["flows_saved"] == 1, 20)
    if not CONTROL:
        hand_over()
    new = os.urandom(len(old))
    move = {"from": 1, "to": 2, "flow": 0, "source": {"path": c.file(new_id(), new)}}
    assert c.call(0, "PUT", url + "/reroutes/0", {"senders": [move]})[0] == 200
    time.sleep(3)
    if CONTROL:
        hand_over()
    c.call(0, "POST", url + "/cancel")
    flow, half = url + "/flows/0/0", len(old) // 2
    answer = c.request(3, "GET", flow)
    first = answer.read(half)
    answer.close()
    assert first == new[:half]
    assert c.command(3, "leave")
    c.kill(3)
    names = {old: "old", new: "new"}
    whole = {host: c.call(host, "GET", flow)[1] for host in c.daemons}
    named = next(it["host"] for it in whole.values() if isinstance(it, dict))
    served = {host: names[it] for host, it in whole.items() if isinstance(it, bytes)}
    resumed = {}
    for host in served:
        status, rest = c.call(host, "GET", f"{flow}?offset={half}")
        resumed[host] = (
            names.get(first + rest, "MIXED") if status == 200 else rest["code"]
        )
finish(
    "MIXED" not in resumed.values() and "new" in served.values(),
    f"hosts serve {served}, wrong_host names {named}, and a resumed read gives {resumed}",
)
