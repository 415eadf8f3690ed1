#!/usr/bin/env python3
"""Nothing is written beneath an unmounted disk that "the daemon has seen mounted", and "a start fails if no other disk is left".

As installed, storage.dir and the unit's first state directory are both /var/lib/tagflow. A disk is mounted there, not by fstab, and is missing at the next
start. With --control the state directory is elsewhere. Needs root."""

import os
import re
import subprocess
import sys

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
with Cluster(1) as c:
    point = c.dir + "/var-lib-tagflow"
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "disk", point], check=True)
    unit = open(
        os.path.dirname(__file__) + "/../../../packaging/tagflow.service"
    ).read()
    names = (
        ["state"]
        if "--control" in sys.argv
        else re.search("^StateDirectory=(.*)", unit, re.MULTILINE)[1].split()
    )
    states = [c.dir + "/var-lib-" + name for name in names]
    for state in states:
        os.makedirs(state, exist_ok=True)
    os.environ["STATE_DIRECTORY"] = ":".join(states)
    c.boot(lambda host, text: text.replace('dir = "data"', 'dir = "%s"' % point))
    url = c.submit(0, {"flows": [{"from": 0, "to": 0, "path": c.file("a", b"saved")}]})[
        0
    ]
    assert c.outcome(0, url, 20) == "complete"
    c.kill(0)
    subprocess.run(["umount", point], check=True)
    c.start(0)
    outcome, beneath = c.outcome(0, url, 0), sorted(os.listdir(point))
finish(
    not beneath,
    "beneath the disk lie %s, and the complete coflow gives %s" % (beneath, outcome),
)
