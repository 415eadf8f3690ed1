#!/usr/bin/env python3
"""`TagflowDiskNearlyFull` says that a host "will soon refuse coflows for lack of space".

Another program fills a receiver's disk while the store is empty. The host refuses a coflow with `no_space`. With its metrics held for 20 minutes, one of the packaged
disk alerts must fire. `--control` has the host save a flow first. Needs root, and promtool.
"""

import json
import os
import subprocess
import sys
import time

from rig import MIB, Cluster, finish

with Cluster(4) as c:
    point = c.dir + "/disk"
    subprocess.run(
        ["mount", "--mkdir", "-t", "tmpfs", "-o", "size=100M", "disk", point],
        check=True,
    )
    try:
        c.boot(
            lambda host, text: (
                text.replace('dir = "data"', 'dir = "%s/store"' % point)
                if host == 1
                else text
            )
        )
        manifest = {
            "flows": [
                {"from": 0, "to": 1, "path": c.file("a", os.urandom(MIB)), "bytes": MIB}
            ]
        }
        if "--control" in sys.argv:
            assert c.outcome(2, c.submit(2, manifest)[0], 20) == "complete"
        room = os.statvfs(point)
        subprocess.run(
            [
                "fallocate",
                "--length",
                str(room.f_bavail * room.f_frsize - 4 * MIB),
                point + "/other",
            ],
            check=True,
        )
        time.sleep(3)
        assert c.submit(2, manifest)[2]["code"] == "no_space"
        values = dict(
            line.split()
            for line in c.call(1, "GET", "/metrics")[1].decode().splitlines()
            if line.startswith("tagflow_disk")
        )
    finally:
        for host in list(c.daemons):
            c.kill(host)
        subprocess.run(["umount", point], check=True)
    test = {
        "rule_files": [os.path.abspath("packaging/prometheus-alerts.yml")],
        "tests": [
            {
                "interval": "1m",
                "input_series": [
                    {
                        "series": name + '{job="tagflow",instance="one"}',
                        "values": "%s+0x20" % value,
                    }
                    for name, value in values.items()
                ],
                "promql_expr_test": [
                    {
                        "expr": 'group(ALERTS{alertstate="firing"})',
                        "eval_time": "20m",
                        "exp_samples": [{"labels": "{}", "value": 1}],
                    }
                ],
            }
        ],
    }
    done = subprocess.run(
        ["promtool", "test", "rules", c.file("test.yml", json.dumps(test).encode())],
        check=False,
        capture_output=True,
        text=True,
    )
assert done.returncode == 0 or "got: nil" in done.stdout + done.stderr, done
finish(
    done.returncode == 0,
    "with %s bytes free and %s used, %s alert fires"
    % (
        values["tagflow_disk_free_bytes"],
        values["tagflow_disk_used_bytes"],
        "no" if done.returncode else "an",
    ),
)
