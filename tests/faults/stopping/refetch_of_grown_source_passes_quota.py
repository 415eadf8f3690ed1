#!/usr/bin/env python3
""" "Undeclared or understated bytes never take reserved space or pass a quota". A tenant may hold 10 MiB on a host, and has a
complete coflow of 1 MiB, declared. The source's name is used again for 300 MiB (not with `--control`), and the receiver gets an
empty disk. Those bytes cannot be the verdict's. The receiver must stay within the quota, and take the tenant's next small coflow."""

import os
import shutil
import sys
import time

from rig import MIB, Cluster, finish

with Cluster(6) as c:
    c.boot(
        lambda host, text: text.replace(
            "[limits]", "[limits]\ntenant_bytes = %d" % (10 * MIB)
        )
    )
    path = c.file("reused", b"a" * MIB)
    url, _, _ = c.submit(
        2, {"flows": [{"from": 0, "to": 1, "path": path, "bytes": MIB}]}
    )
    assert c.outcome(2, url, 10) == "complete"
    os.truncate(path, MIB if "--control" in sys.argv else 300 * MIB)
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    time.sleep(8)
    stored = c.call(1, "GET", "/v1/host")[1]["stored_bytes"]
    _, status, body = c.submit(
        2, {"flows": [{"from": 0, "to": 1, "path": "tagflow:filler"}]}
    )
finish(
    stored < 10 * MIB and status == 200,
    "under a quota of 10 MiB the host stores %d MiB, and a small coflow gets HTTP %d %s"
    % (stored // MIB, status, body.get("code", "")),
)
