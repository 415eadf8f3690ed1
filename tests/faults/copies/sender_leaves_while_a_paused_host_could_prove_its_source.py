#!/usr/bin/env python3
"""docs/sources.md: a source that has changed only in what goes to other receivers still repairs a flow.

Host 1 of a complete coflow loses two flows. One's source has gone, so its own sum proves nothing. The other's, on host 3,
has changed only in the part of host 2, which is paused. Host 3 restarts and is drained.
It must stay until host 2 has answered, and no read may call that flow lost.
"""

import os
import struct

from addressed import Site
from rig import finish
from rigs.copies import read

with Site(9) as c:
    c.found()
    assert c.settled()
    halves = [os.urandom(50_000) for _ in range(2)]
    sender = {
        "host": 3,
        "path": c.file("a", b"".join(halves)),
        "index": c.file("index", struct.pack(">3Q", 0, 50_000, 100_000)),
    }
    gone = c.file("b", b"gone for good")
    manifest = {
        "flows": [{"from": 4, "to": 1, "path": gone}],
        "shuffles": [{"senders": [sender], "receivers": [{"host": 1}, {"host": 2}]}],
    }
    url, data = c.submit(0, manifest, issued=True)[0], [None, *halves]
    assert c.outcome(0, url, 30) == "complete"
    assert read(c, 1, url, 1, data) == "ok"

    os.unlink(gone)
    c.kill(3)
    c.wipe(3)
    c.file("a", halves[0] + os.urandom(50_000))
    c.start(3)
    assert c.settled()
    c.pause(2)
    c.kill(1)
    c.wipe(1)
    c.start(1)
    meanwhile = read(c, 1, url, 1, data)
    c.command(3, "drain", "--move", "--wait", seconds=10)
    is_needed = c.info(3).get("unmoved_coflows")
    c.wake(2)
    assert c.command(3, "leave", seconds=90) is not None
    c.kill(3)
    outcome = read(c, 1, url, 1, data, anywhere=True, timeout=90)
finish(
    is_needed == 1 and meanwhile != "data_lost" and outcome == "ok",
    f"{is_needed} coflows needed the sender. Reads gave {meanwhile}, and then {outcome}",
)
