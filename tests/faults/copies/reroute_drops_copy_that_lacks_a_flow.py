#!/usr/bin/env python3
"""A reroute deletes the copy that a receiver handed over, if that lacks one flow.

Promise: api.md, "Saved flows can be read until the release, even those of a failed coflow." lost-hosts.md: the old host
"keeps its saved flows until the verdict, since their sources may be gone". copies.md admits the exception.

Steps: host 4 has sent itself batch 0 of an open coflow, and hands it over with `drain --move --wait`. Batch 1 names it too,
with a late source on host 1. Host 4 leaves at its deadline. The status calls it trouble, so the owner reroutes it.
Expected: batch 0 stays readable, since a healthy host has it. Came: that host deletes it, and the coflow fails.
With --control the owner cancels instead of rerouting.
"""

import os
import time

from addressed import Site
from pool import limits
from rig import finish
from rigs.mishaps import CONTROL, join, read, said

with Site(4) as c:
    c.found(limits(host_timeout_ms=12_000))
    join(c, [4, 5], transient=True)
    url, data = c.submit(0, {"open": True})[0], os.urandom(200_000)
    first = {"from": 4, "to": 4, "path": c.file("first", data)}
    late = {"from": 1, "to": 4, "path": c.root + "/late", "late": True}
    c.call(0, "PUT", url + "/batches/0", {"flows": [first]})
    assert read(c, 4, url, data) == "ok"
    assert c.command(4, "drain", "--move", "--wait")
    c.call(0, "PUT", url + "/batches/1", {"flows": [late]})
    c.command(4, "leave", "--within", 2)
    c.stop(4)
    os.rename(c.file("draft", b"late"), late["path"])
    troubles = c.call(0, "GET", url + "?wait_ms=5000&until=trouble")[1].get("troubles")
    if CONTROL:
        answer = said(c.call(0, "POST", url + "/cancel"))
    else:
        answer = said(
            c.call(0, "PUT", url + "/reroutes/0", {"receivers": [{"from": 4, "to": 5}]})
        )
    c.call(0, "POST", url + "/seal")
    verdict = c.outcome(0, url, 40)
    time.sleep(2)
    reads = {host: read(c, host, url, data) for host in c.daemons}
finish(
    bool({"ok", "unavailable"} & {*reads.values()}),
    f"troubles {troubles}; the call gave {answer}, the verdict is {verdict}, and batch 0 reads {reads}",
)
