#!/usr/bin/env python3
"""A former receiver whose version of a failed coflow's flow has been read must finish `drain --move --wait`.

Promise (copies.md): a move copies a host's saved flows to other hosts, also those of a failed coflow.

Steps: a flow is saved on host 2. A reroute gives it a new receiver, and a new sender with other bytes. The owner cancels.
A reader gets the flow from host 2, which then drains and stops. The new receiver has two more flows. There is no fault.
Expected: the drain ends, and the flow still has the bytes that were read. Came: no end.
With --control the reader asks the stand-in.
"""

from addressed import Site
from pool import until
from rig import finish, new_id
from rigs.copies import CONTROL


def is_saved_on(host):
    receivers = c.call(0, "GET", url + "/flows")[1]["receivers"]
    return any(it["host"] == host and it["saved"] for it in receivers)


with Site(6) as c:
    c.found()
    assert c.settled()
    url = "/v1/coflows/" + new_id()
    flow = {"from": 1, "to": 2, "path": c.file("first", b"first attempt")}
    others = [{"from": 5, "to": 4, "path": c.file(it, b"other")} for it in "ab"]
    source = {"path": c.file("second", b"second attempt")}
    moves = {
        "senders": [{"from": 1, "to": 3, "flow": 0, "source": source}],
        "receivers": [{"from": 2, "to": 4}],
    }
    assert c.call(0, "PUT", url, {"open": True})[0] == 200
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert until(lambda: is_saved_on(2), 10)
    assert c.call(0, "PUT", url + "/reroutes/0", moves)[0] == 200
    assert until(lambda: is_saved_on(4), 10)
    assert c.call(0, "PUT", url + "/batches/1", {"flows": others})[0] == 200
    assert until(lambda: c.call(4, "GET", url + "/flows/1/0")[0] == 200, 10)
    assert until(lambda: c.call(4, "GET", url + "/flows/1/1")[0] == 200, 10)
    assert c.call(0, "POST", url + "/cancel")[1]["state"] == "failed"
    first = c.call(4 if CONTROL else 2, "GET", url + "/flows/0/0")[1]
    has_ended = bool(c.command(2, "drain", "--move", "--wait", seconds=90))
    c.kill(2)
    names = "0/0", "1/0", "1/1"
    reads = [c.call(0, "GET", f"{url}/flows/{it}?anywhere=true")[1] for it in names]
finish(
    has_ended and reads == [first, b"other", b"other"],
    f"the drain has ended: {has_ended}. Reads give {first}, and then {reads}",
)
