#!/usr/bin/env python3
"""Every call is "safe to repeat, at the same host or another", and "429 means that nothing was admitted".

Host 1 admits coflows, which complete. Host 0 then becomes the steward of `max_coflows` others. The first submissions are
repeated there, as by a client that lost the answer. Each must get its coflow's status. There is no fault.
With --control host 0 has room for one more."""

import collections
import sys
import time

from rig import Cluster, finish

MOST = 30

with Cluster(16) as c:
    c.boot(
        lambda host, text: text.replace("max_coflows = 100000", "").replace(
            "[limits]", "[limits]\nmax_coflows = %d" % MOST
        )
    )
    time.sleep(2)
    manifest = {"flows": [{"from": 2, "to": 3, "path": c.file("a", b"saved")}]}
    urls = [c.submit(1, manifest)[0] for _ in range(10)]
    assert all(c.outcome(1, url, 10) == "complete" for url in urls)
    for _ in range(MOST - ("--control" in sys.argv)):
        assert c.submit(0, {"open": True})[1] == 200
    answers = collections.Counter()
    for url in urls:
        status, body = c.call(0, "PUT", url, manifest)
        answers["%d %s" % (status, body.get("code") or body["state"])] += 1
    assert all(c.outcome(0, url, 0) == "complete" for url in urls)
finish(
    set(answers) == {"200 complete"},
    "repeats of submissions whose coflows are complete get %s" % dict(answers),
)
