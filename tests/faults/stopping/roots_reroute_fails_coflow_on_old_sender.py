#!/usr/bin/env python3
# Upgrades from c847ee3
"""A release "works beside the one before it", and an operator "may use any coflow". In the middle of a rollout the steward,
host 0, is upgraded, and host 4 is not. Root gives a team's coflow a stand-in on host 4, with a file in the team's directory, of mode 640
(with --batch it adds a batch instead; with --public the file has mode 644). With --control no host is upgraded, and with --new all are.
With --back, after the verdict every host goes to the old release and the receiver loses its disk: the flow must be fetched again."""

import os
import shutil
import sys
import time

import rig

NEW, OLD = rig.BINARY, os.environ["TAGFLOW_OLD"]
TEAM = "team-0123456789abcdef"
upgraded = [] if "--control" in sys.argv else range(6) if "--new" in sys.argv else [0]
with rig.Cluster(6) as c:
    os.chmod(c.dir, 0o755)
    path = c.file("team/map", b"rows")
    os.chmod(path, 0o644 if "--public" in sys.argv else 0o640)
    rig.BINARY = OLD
    tenant = '\n[[tenants]]\nname = "team"\ntoken = "%s"\nroots = ["%s/team"]\n' % (
        TEAM,
        c.root,
    )
    c.boot(lambda host, text: text + tenant)
    rig.BINARY = NEW
    for host in upgraded:
        c.kill(host)
        c.start(host)
    time.sleep(1)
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
    if "--back" in sys.argv and verdict == "complete":
        rig.BINARY = OLD
        for host in [0, 2, 3, 4, 5, 1]:
            c.kill(host)
            if host == 1:
                shutil.rmtree(c.home(1) + "/data")
            c.start(host)
            time.sleep(1)
        status, body = c.call(1, "GET", url + "/flows/0/0")
        rig.finish(
            body == b"rows", "after the rollback the read gets %d %s" % (status, body)
        )
rig.finish(
    verdict == "complete",
    "root's call gets %d %s, and the coflow is %s"
    % (status, body.get("message", ""), verdict),
)
