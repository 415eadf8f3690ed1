#!/usr/bin/env python3
"""P5: restarting a host may cost time only. In an elastic fleet other hosts leave while one reboots.

Host 2 of 30 has the only saved copy of a flow, and stops. Meanwhile dead hosts of other racks are removed one at a time,
as operating.md says. Host 2 then starts with its disk and the present list, and must serve the flow.

Trigger: three hosts were removed. With --control two were."""

import os
import sys
import time

from rig import Cluster, finish

GONE = [10, 15, 20][: 2 if "--control" in sys.argv else 3]
with Cluster(30) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 5000"
        ),
        lambda host: " rack=r%d" % (host // 5),
    )
    data = os.urandom(10_000)
    url, _, _ = c.submit(
        0, {"flows": [{"from": 1, "to": 2, "path": c.file("a", data)}]}
    )
    assert c.outcome(0, url, 10) == "complete"
    time.sleep(3)
    c.kill(2)
    for gone in GONE:
        c.kill(gone)
        assert c.call(0, "DELETE", f"/v1/hosts/{gone}")[0] == 204
        kept = [
            line
            for line in open(c.dir + "/c/hosts.txt")
            if line.split()[0] != str(gone)
        ]
        open(c.dir + "/c/hosts.txt", "w").writelines(kept)
        assert all(
            c.call(host, "POST", "/v1/host/reload")[0] == 204 for host in c.daemons
        )
        end = time.time() + 30
        while time.time() < end and any(
            c.call(host, "GET", "/v1/host")[1]["handovers_left"] for host in c.daemons
        ):
            time.sleep(0.2)
    c.start(2)
    if c.daemons[2].poll() is not None:
        finish(
            False,
            "after %d removals, host 2 exits: %s"
            % (
                len(GONE),
                open(c.home(2) + "/log").read().splitlines()[-1].replace(c.dir, ""),
            ),
        )
    status, body = c.call(2, "GET", url + "/flows/0/0")
finish(
    body == data,
    "after %d removals, host 2 starts, and the read gives %s"
    % (len(GONE), "its bytes" if status == 200 else body["code"]),
)
