#!/usr/bin/env python3
""" "Declared bytes are reserved at admission", and storage.md: "declared sizes guarantee room".

The receiver's quota is 100 MB. Batch 0 of an open coflow has an undeclared flow of 60 MB, which is saved, and a late one
declared as 1,000 bytes. Batch 1 declares 30 MB, and is accepted. The receiver takes the 60 MB that it already holds for
batch 1's room too, and reserves nothing, so it admits another coflow of 35 MB. When batch 1's source appears, the older
coflow fails with `over_quota`.

With --control the 1,000 bytes are not declared. Batch 1 then gets its reservation, and the newcomer is refused."""

import os
import sys

from rig import Cluster, finish

MB = 1_000_000
with Cluster(3) as c:
    c.boot(
        lambda host, text: text.replace(
            "[limits]", "[limits]\ntenant_bytes = %d" % (100 * MB)
        )
    )

    def flow(name, **more):
        return {"from": 0, "to": 1, "path": c.root + "/" + name, **more}

    c.file("first", os.urandom(60 * MB))
    c.file("other", os.urandom(35 * MB))
    url, _, _ = c.submit(0, {"open": True})
    small = flow(
        "small", late=True, **({} if "--control" in sys.argv else {"bytes": 1000})
    )
    assert (
        c.call(0, "PUT", url + "/batches/0", {"flows": [flow("first"), small]})[0]
        == 200
    )
    assert c.call(1, "GET", url + "/flows/0/0")[0] == 200
    assert (
        c.call(
            0,
            "PUT",
            url + "/batches/1",
            {"flows": [flow("second", late=True, bytes=30 * MB)]},
        )[0]
        == 200
    )
    _, _, newcomer = c.submit(2, {"flows": [flow("other", bytes=35 * MB)]})
    for name, size in ("small", 1000), ("second", 30 * MB):
        os.rename(c.file("part", os.urandom(size)), c.root + "/" + name)
    c.call(0, "POST", url + "/seal")
    outcome = c.outcome(0, url, 40)
finish(
    outcome == "complete",
    "after a declared batch was accepted, a newer coflow was %s, and the older one ended as %s"
    % (newcomer.get("code", "admitted"), outcome),
)
