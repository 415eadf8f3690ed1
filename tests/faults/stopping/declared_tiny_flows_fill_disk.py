#!/usr/bin/env python3
"""Declared bytes are reserved at admission, and "tiny flows reserve room for their index". No fault. A host with an empty store of 64 MiB
is sent one coflow of 100,000 tiny flows, all declared, whose bytes are 80% of its free space. If it is admitted, it must complete.
With --retry they are 90%, which never fits, so a refusal must have no `retry_after_ms`. With --control there are 100 flows.
The links are slow, so that few flows share a write on any disk."""

import sys
import time

import rig

flows = 100 if "--control" in sys.argv else 100_000
part = 0.9 if "--retry" in sys.argv else 0.8
with rig.Cluster(4) as c:
    c.boot(
        lambda host, text: text.replace("gbps = 1.0", "gbps = 0.05").replace(
            "[storage]", "[storage]\nmax_bytes = %d" % (64 << 20)
        )
    )
    time.sleep(1)
    size = int(c.call(1, "GET", "/v1/host")[1]["free_bytes"] * part) // flows
    sender = {"host": 2, "path": c.file("a", b"x" * size), "bytes": size}
    receivers = [{"host": 1, "bytes": size}] * flows
    url, status, body = c.submit(
        0, {"shuffles": [{"senders": [sender], "receivers": receivers}]}
    )
    if status != 200:
        rig.finish(
            "retry_after_ms" not in body, "the empty host refuses it with %s" % body
        )
    # So slow a link takes over a minute to offer them all.
    for _ in range(6):
        body = c.call(0, "GET", url + "?wait_ms=40000")[1]
    host = c.call(1, "GET", "/v1/host")[1]
rig.finish(
    body["state"] == "complete",
    "it was admitted, and is %s with %d flows and %d bytes saved, in %d of the store: %s"
    % (
        body["state"],
        body["flows_saved"],
        body["bytes_saved"],
        host["stored_bytes"],
        body.get("failure", ""),
    ),
)
