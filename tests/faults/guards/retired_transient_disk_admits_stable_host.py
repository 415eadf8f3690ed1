#!/usr/bin/env python3
"""docs/membership.md: only a token made with `--stable` "also admits stable hosts". The chart mounts that token only in
stable pods. docs/kubernetes.md: "To retire a node, run `tagflow leave`"; "a host that has left never returns".
(docs/security.md admits that every host has all tokens on its disk, under "After a break-in".)

Steps: the chart's pods are installed as the page says. A transient node joins, and is retired with `tagflow leave`.
Its `transient.dir` stays on the node. The stable token's secret is looked for there, and a new machine is started
with the token that those bytes make.
Expected: the node never had that token, or it admits nobody. Came: the machine is a stable host, with votes.
With --control the stable token is revoked after the node has left. Needs $HELM."""

import hashlib
import os

from pool import until
from rig import finish
from rigs.chart import CONTROL, Chart, write

with Chart() as c:
    c.install("transient-0")
    _, number, secret = open("/run/stable/token").read().strip().split("-")
    assert c.command("transient-0", "leave")
    c.stop("transient-0")
    if CONTROL:
        assert c.command("stable-0", "token", "revoke", number)
    found = None
    for folder, _, names in os.walk(c.state("transient-0")):
        for path in (f"{folder}/{name}" for name in names):
            disk = open(path, "rb").read()
            if (at := disk.find(bytes.fromhex(secret))) >= 0:
                found, place = (
                    disk[at : at + 32],
                    os.path.relpath(path, c.state("transient-0")),
                )
    if not found:
        finish(True, "the retired node's disk does not have the stable token")
    write(
        "/run/taken/token",
        f"tagflow-{hashlib.sha256(found).hexdigest()[:8]}-{found.hex()}",
        0o400,
    )
    if not c.schedule("stable-9", secret="/run/taken"):
        finish(
            True,
            f"the token in {place} is refused: {c.last_words('stable-9')}",
        )
    host = c.info("stable-9")["host"]
    seat = lambda: next(
        it for it in c.membership("stable-0")["hosts"] if it["host"] == host
    )
    until(lambda: seat()["groups"], 15)
    finish(
        not seat()["stable"],
        f"the token in the retired transient node's {place} admitted {seat()}",
    )
