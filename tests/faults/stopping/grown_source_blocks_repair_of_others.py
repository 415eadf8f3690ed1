#!/usr/bin/env python3
""" "An unchanged source is enough" to repair a flow, "whatever became of the other sources". After the verdict one source's
name is used again, for a file that is larger than the receiver's store (with `--control`, for one of the old size). The receiver
gets an empty disk while the other flow's sender is restarting. That flow's source is unchanged, so it must be read.
With `--put-right` the first source gets its old bytes back before the reads (an error lasts "until the source is put right")."""

import os
import shutil
import sys
import time

from rig import MIB, Cluster, finish

data = os.urandom(MIB)
with Cluster(6) as c:
    c.boot(
        lambda host, text: text.replace(
            "[storage]", "[storage]\nmax_bytes = %d" % (256 * MIB)
        )
    )
    reused = c.file("reused", b"a" * MIB)
    url, _, _ = c.submit(
        2,
        {
            "flows": [
                {"from": 0, "to": 1, "path": reused},
                {"from": 3, "to": 1, "path": c.file("unchanged", data)},
            ]
        },
    )
    assert c.outcome(2, url, 10) == "complete"
    c.file("reused", b"b" * MIB)
    os.truncate(reused, MIB if "--control" in sys.argv else 300 * MIB)
    c.kill(3)
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    time.sleep(3)
    c.start(3)
    if "--put-right" in sys.argv:
        os.rename(c.file("restored", b"a" * MIB), reused)
    answers, until = [], time.time() + 30
    while time.time() < until and 200 not in answers:
        status, body = c.call(1, "GET", url + "/flows/0/1", timeout=20)
        answers.append(status)
finish(
    body == data,
    "%d reads of the flow whose source is unchanged; the last got HTTP %d %s"
    % (len(answers), status, body if status != 200 else ""),
)
