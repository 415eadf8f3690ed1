#!/usr/bin/env python3
"""A cut "fails only coflows with a flow across it", and with no quorum "the verdict follows when a quorum is back".
Six hosts split three and three for longer than the host timeout. A coflow's sender and receiver are on one side, and save its
only flow. Its admitting host is on the other, with no quorum, and still writes `host_lost` to the keepers that it can reach. After
the heal that write is the latest, and becomes the verdict. With --control the admitting host is on the members' side."""

import os
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

NAME, DATA = "split-%s" % os.urandom(4).hex(), b"d" * 100_000
TIMEOUT_S = 60 if "--defaults" in sys.argv else 15
ADMITTER = 5 if "--control" in sys.argv else 0


def cluster(*args):
    return subprocess.run(
        [BINARY, "cluster", *map(str, args), "--name", NAME],
        check=True,
        capture_output=True,
        text=True,
    ).stdout.strip()


class Fabric(Cluster):
    def home(self, host):
        return os.path.dirname(cluster("socket", host))


with Fabric(6) as c:
    cluster(
        "start",
        "--hosts",
        6,
        "--link-gbps",
        0.1,
        "--root",
        c.root,
        "--data-root",
        c.dir,
        "--set",
        "limits.host_timeout_ms=%d" % (TIMEOUT_S * 1000),
    )
    try:
        time.sleep(2)
        url, status, body = c.submit(
            ADMITTER,
            {"flows": [{"from": 3, "to": 4, "path": c.root + "/late", "late": True}]},
        )
        assert status == 200, body
        cluster("partition", 0, 1, 2)
        os.rename(c.file("late.tmp", DATA), c.root + "/late")
        time.sleep(TIMEOUT_S + 12)
        saved = c.call(4, "GET", "/v1/host")[1]["counters"]["bytes_saved"]
        cluster("heal")
        c.outcome(4, url, 30)
        end = c.call(4, "GET", url)[1]
    finally:
        cluster("stop")
finish(
    end["state"] == "complete",
    "with %d of %d bytes saved and no flow across the cut, the coflow is %s %s"
    % (saved, len(DATA), end["state"], end.get("failure", "")),
)
