#!/usr/bin/env python3
"""A failed coflow serves one version of each flow, also from a receiver's backup (lost-hosts.md).

A flow is saved on host 2, which is backed up. The flow gets a new sender with other bytes, the owner cancels, and a reader
gets the new bytes. Host 2 is then restored, and has only the old ones. A read must not give those.
With --control nobody reads before the restore, so the old bytes must be served.
"""

import os

from addressed import Site
from pool import until
from rig import back_up, finish, new_id
from rigs.copies import CONTROL

FIRST, SECOND = b"first attempt", b"the second attempt"


def read(host, query=""):
    body = c.call(host, "GET", url + "/flows/0/0" + query)[1]
    return body["code"] if isinstance(body, dict) else body


def has_saved(data):
    return c.call(0, "GET", url)[1]["bytes_saved"] == len(data)


with Site(6) as c:
    c.found()
    assert c.settled()
    url = "/v1/coflows/" + new_id()
    flow = {"from": 1, "to": 2, "path": c.file("first", FIRST)}
    assert c.call(0, "PUT", url, {"open": True})[0] == 200
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    assert until(lambda: has_saved(FIRST), 10)
    c.stop(2)
    back_up(c.home(2) + "/data", c.home(2) + "/backup")
    c.start(2)
    assert c.settled()
    source = {"path": c.file("second", SECOND)}
    move = {"from": 1, "to": 3, "flow": 0, "source": source}
    assert c.call(0, "PUT", url + "/reroutes/0", {"senders": [move]})[0] == 200
    assert until(lambda: has_saved(SECOND), 20)
    assert until(lambda: c.call(0, "GET", url)[1]["flows_saved"], 10)
    assert c.call(0, "POST", url + "/cancel")[1]["state"] == "failed"
    assert CONTROL or read(2) == SECOND
    c.stop(2)
    c.wipe(2)
    os.rename(c.home(2) + "/backup", c.home(2) + "/data")
    c.start(2)
    assert c.settled()
    reads = [read(2), read(4, "?anywhere=true")]
finish(
    reads == [FIRST if CONTROL else "cancelled"] * 2,
    f"after the restore, reads give {reads}",
)
