#!/usr/bin/env python3
"""A cut link does not fail its coflow for as long as the sender delivers any other flow of it.

Needs root and nft. The host timeout is 6 s, so the bound of 150 s is 15 s; --defaults keeps 60 s.
With --control the later batches come from another sender."""

import os
import subprocess
import sys
import time

import rig

if not os.environ.get("OWN_NETWORK"):
    os.execvpe(
        "unshare",
        [
            "unshare",
            "-n",
            "sh",
            "-c",
            'ip link set lo up && exec "$@"',
            "sh",
            sys.executable,
            *sys.argv,
        ],
        dict(os.environ, OWN_NETWORK="1"),
    )
control, timeout = "--control" in sys.argv, 60 if "--defaults" in sys.argv else 6


def edit(host, text):
    return text.replace(
        "host_timeout_ms = 60000", "host_timeout_ms = %d" % (timeout * 1000)
    ).replace("offload = true", "offload = false")


with rig.Cluster(6) as c:
    c.boot(edit)
    path = c.file("a", os.urandom(100_000))
    ports = [int(line.split(":")[1]) for line in open(c.dir + "/addresses")]

    # Datagrams from host 1 to host 2, and back, by the ports that each daemon has open.
    def own(host):
        listed = subprocess.run(
            ["ss", "-uanpH"], capture_output=True, text=True, check=True
        ).stdout.splitlines()
        return ",".join(
            {
                line.split()[3].rsplit(":", 1)[1]
                for line in listed
                if "pid=%d," % c.daemons[host].pid in line
            }
        )

    rules = "".join(
        "udp sport { %s } udp dport %d drop; " % (own(a), ports[b])
        for a, b in ((1, 2), (2, 1))
    )
    subprocess.run(
        [
            "nft",
            "table inet cut { chain in { type filter hook input priority 0; %s}; }"
            % rules,
        ],
        check=True,
    )
    url, status, body = c.submit(0, {"open": True})
    assert (
        c.call(
            0,
            "PUT",
            url + "/batches/0",
            {"flows": [{"from": 1, "to": 2, "path": path}]},
        )[0]
        == 200
    )
    began, number, outcome = time.time(), 0, "open"
    while (
        outcome == "open"
        and time.time() < began + (4 if timeout == 60 else 6) * timeout
    ):
        number += 1
        c.call(
            0,
            "PUT",
            url + "/batches/%d" % number,
            {"flows": [{"from": 4 if control else 1, "to": 3, "path": path}]},
        )
        outcome = c.outcome(0, url, timeout // 6)
    took = time.time() - began
    _, body = c.call(0, "GET", url)
    assert body["flows_saved"] < body["flows"], "the link was not cut"
    rig.finish(
        outcome == "host_lost" and took <= 2.5 * timeout + 1,
        "%.0f s after the cut (bound %.0f s) the coflow is %s, with troubles %s"
        % (took, 2.5 * timeout, outcome, body.get("troubles", [])),
    )
