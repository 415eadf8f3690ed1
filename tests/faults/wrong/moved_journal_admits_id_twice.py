#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md, Remove a disk: "the move may come after a start on it."

No fault. A lone host moves from a to b, where a coflow completes. It is started on a before the files are moved back. A client
repeats its submission, whose source has since been rewritten. The ID must keep its bytes. `--issued` uses an ID that the host
issued, `--cancel` cancels a repeat with a late source, and `--control` moves the files before that start. `--ahead` dates the ID 20 s ahead.
`--onward` has a start on a and a move from there to c first, and goes on with c.
"""

import json
import os
import re
import sys

from rig import Cluster, finish, new_id

CONTROL = "--control" in sys.argv


def listing(text, *names):
    text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 5000")
    return re.sub(r"(?m)^dir = .*", "dir = " + json.dumps(names), text)


FIRST, SECOND, CANCEL = os.urandom(100_000), os.urandom(100_000), "--cancel" in sys.argv
with Cluster(1) as c:
    c.boot(lambda host, text: listing(text, "a"))
    c.stop(0), c.move("a", "b"), c.start_on("b")
    issued = c.call(0, "POST", "/v1/ids")[1]["id"]
    url = "/v1/coflows/" + (
        issued if "--issued" in sys.argv else new_id(20 * ("--ahead" in sys.argv))
    )
    manifest = {
        "flows": [{"from": 0, "to": 0, "path": c.file("s", FIRST), "late": CANCEL}]
    }
    c.call(0, "PUT", url, manifest)
    assert c.outcome(0, url, 20) == "complete"
    os.unlink(c.root + "/s") if CANCEL else c.file("s", SECOND)
    c.stop(0)
    if CONTROL:
        c.move("b", "a")
    disk = "c" if "--onward" in sys.argv else "a"
    if disk == "c":
        c.start_on("a"), c.stop(0), c.move("a", "c")
    c.start_on(disk)
    early = c.outcome(0, url, 0)
    repeat = c.call(0, "PUT", url, manifest)[0]
    if CANCEL:
        c.call(0, "POST", url + "/cancel")
    c.outcome(0, url, 5)
    c.stop(0), c.move("b", disk), c.start_on(disk)
    state, body = c.outcome(0, url, 20), c.call(0, "GET", url + "/flows/0/0")[1]
read = (
    {FIRST: "its bytes", SECOND: "OTHER bytes"}[body]
    if isinstance(body, bytes)
    else body
)
finish(
    early != "not_found" and state == "complete" and body == FIRST,
    f"before the move the complete coflow is {early}, and a repeat gets {repeat}; after it, it is {state}, and a read gives {read}",
)
