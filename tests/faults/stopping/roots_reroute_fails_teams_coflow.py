#!/usr/bin/env python3
"""An operator "may use any coflow". Root gives a team's coflow a stand-in on host 4, with a file in the team's directory,
of mode 640. With --batch it adds a batch instead, and with --public the file has mode 644."""

import os
import sys

import rig

TEAM = "team-0123456789abcdef"
with rig.Cluster(6) as c:
    os.chmod(c.dir, 0o755)
    path = c.file("team/map", b"rows")
    os.chmod(path, 0o644 if "--public" in sys.argv else 0o640)
    tenant = '\n[[tenants]]\nname = "team"\ntoken = "%s"\nroots = ["%s/team"]\n' % (
        TEAM,
        c.root,
    )
    c.boot(lambda host, text: text + tenant)
    if "--batch" in sys.argv:
        url, status, _ = c.submit(0, {"open": True}, token=TEAM)
        status, body = c.call(
            0,
            "PUT",
            url + "/batches/0",
            {"flows": [{"from": 4, "to": 1, "path": path}]},
        )
        c.call(0, "POST", url + "/seal")
    else:
        late = {
            "flows": [
                {"from": 3, "to": 1, "path": c.root + "/team/never", "late": True}
            ]
        }
        url, status, _ = c.submit(0, late, token=TEAM)
        assert status == 200
        move = {"from": 3, "to": 4, "flow": 0, "source": {"path": path}}
        status, body = c.call(0, "PUT", url + "/reroutes/0", {"senders": [move]})
    verdict = c.outcome(0, url, 10)
rig.finish(
    verdict == "complete",
    "root's call gets %d %s, and the coflow is %s"
    % (status, body.get("message", ""), verdict),
)
