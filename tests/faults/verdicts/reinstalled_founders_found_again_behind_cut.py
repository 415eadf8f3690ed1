#!/usr/bin/env python3
"""Founders that are reinstalled with their `founder` files, within an hour of `init`, found the cluster again.

Promise: P2 and P5. guarantees.md lets three keepers of six "lose synced state at once".

Steps: one or three founders grow to six hosts, and a coflow completes. The founders are installed again from what `init`
wrote, while they are cut off for some seconds. The cut heals. Five seconds later a client asks a founder for the coflow,
repeats its submission and cancels it.
Expected: `complete` or `unavailable`. Came: `not_found`, and then `cancelled`.
With --control the `founder` files are left out.
"""

import time
from pathlib import Path

from addressed import Site, heal
from machines import cut
from pool import limits, until
from rig import finish
from rigs.mishaps import CONTROL, join, said


def answers(founders):
    with Site(len(founders)) as c:
        c.found(limits(call_timeout_ms=3_000), only=[])
        kept = Path(c.home(0), "founder").read_text()
        for host in founders:
            c.start(host)
        joined = range(len(founders), 6)
        join(c, joined)
        url = c.submit(4, {"open": True})[0]
        flow = {"from": 4, "to": 5, "path": c.file("a", b"saved")}
        c.call(4, "PUT", url + "/batches/0", {"flows": [flow]})
        assert said(c.call(4, "POST", url + "/seal?wait_ms=10000")) == "complete"
        cut(founders, joined)
        for host in founders:
            c.kill(host)
            c.wipe(host)
            if not CONTROL:
                Path(c.home(host), "founder").write_text(kept)
        for host in founders:
            c.spawn(host)
        assert until(lambda: all("host" in c.info(it) for it in founders), 30)
        time.sleep(2)
        heal()
        time.sleep(5)
        first = c.outcome(0, url, 0)
        c.call(0, "PUT", url, {"open": True})
        return first, said(c.call(0, "POST", url + "/cancel")), c.outcome(4, url, 0)


got = {count: answers(range(count)) for count in (1, 3)}
finish(
    not any({"not_found", "cancelled"} & {*it} for it in got.values()),
    f"by founders, a status and a cancel at host 0, and a status at host 4: {got}",
)
