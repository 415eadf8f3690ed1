#!/usr/bin/env python3
"""docs/security.md: root may send any regular file under the roots, and use any coflow. A token may send only what is in its
own roots. In a reroute it is the caller who must be allowed to send the stand-in's files.

A source that an operator names in another tenant's coflow is judged by that tenant's rights, and not the caller's.
1. Root gives a team's coflow a stand-in, with a map output of mode 600. That must work.
2. A tenant with `operator = true` and roots of its own adds a file from outside them to one of root's coflows. That must be refused.
`--control` has each make the same call on a coflow of its own."""

import os
import sys

from rig import Cluster, finish

TEAM, OPS, SECRET = "team-0123456789abcdef", "ops-0123456789abcdef", b"only for root"
CONTROL = "--control" in sys.argv
with Cluster(6) as c:
    os.mkdir(c.root + "/ops")
    c.boot(
        lambda host, text: (
            text
            + '\n[[tenants]]\nname = "team"\ntoken = "%s"\n' % TEAM
            + '\n[[tenants]]\nname = "ops"\ntoken = "%s"\noperator = true\nroots = ["%s/ops"]\n'
            % (OPS, c.root)
        )
    )
    closed = c.file("closed", SECRET)
    os.chmod(closed, 0o600)

    late = {"flows": [{"from": 3, "to": 1, "path": c.root + "/never", "late": True}]}
    url, status, _ = c.submit(0, late, token=None if CONTROL else TEAM)
    assert status == 200
    c.call(
        0,
        "PUT",
        url + "/reroutes/0",
        {"senders": [{"from": 3, "to": 4, "flow": 0, "source": {"path": closed}}]},
    )
    verdict = c.outcome(0, url, 10)

    url, _, _ = c.submit(0, {"open": True}, token=OPS if CONTROL else None)
    c.call(
        0,
        "PUT",
        url + "/batches/7",
        {"flows": [{"from": 2, "to": 1, "path": closed}]},
        token=OPS,
    )
    _, data = c.call(1, "GET", url + "/flows/7/0", token=OPS)
finish(
    verdict == "complete" and data != SECRET,
    "after root's reroute the coflow is %s; the confined token read %r"
    % (verdict, data if data == SECRET else data["code"]),
)
