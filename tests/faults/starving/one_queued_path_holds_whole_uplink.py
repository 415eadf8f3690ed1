#!/usr/bin/env python3
# Needs a quiet machine
""" "Stages that do not involve a dead, paused or slow host are not held up."

A sender's kernel limits its traffic to one receiver to 5 Mbit/s, with an ordinary queue of 1,000 packets. A coflow of 30 MiB
goes there, and so needs 0.5% of the link. A larger one to another receiver must take under three times as long as it does
alone. `--control` has the same limit with a queue of 3 packets. Needs root and `tc`.
"""

import os
import subprocess
import sys
import time

from rig import MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(command):
    subprocess.run(command.split(), check=True, capture_output=True)


def submit(to, flows):
    return c.submit(
        2, {"flows": [{"from": 0, "to": to, "path": path, "bytes": 30 * MIB}] * flows}
    )[0]


def timed():
    start, url = time.time(), submit(1, 3)
    assert c.outcome(2, url, 60) == "complete"
    took = time.time() - start
    c.call(2, "DELETE", url)
    return took


run("ip link set lo up")
with Cluster(4) as c:
    c.boot()
    path, port = (
        c.file("a", os.urandom(30 * MIB)),
        open(c.dir + "/addresses").read().split()[3].split(":")[1],
    )
    run("tc qdisc add dev lo root handle 1: htb direct_qlen 1000")
    run("tc class add dev lo parent 1: classid 1:1 htb rate 5mbit")
    run(
        "tc qdisc add dev lo parent 1:1 pfifo limit %d"
        % (3 if "--control" in sys.argv else 1000)
    )
    run("tc filter add dev lo parent 1: u32 match ip dport %s 0xffff flowid 1:1" % port)
    alone = timed()
    submit(3, 1)
    time.sleep(1)
    beside = timed()
finish(
    beside < 3 * alone,
    "the other stage takes %.1f s alone, and %.1f s beside the slow one"
    % (alone, beside),
)
