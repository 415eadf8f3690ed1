#!/usr/bin/env python3
""" "A keeper is repaired when `handovers_left` returns to 0", and `check` "fails if this host cannot work".

Trigger: a host of a cluster in use comes back with an empty disk, and no datagram reaches it (here it listens at another port
than the listed one, as behind a closed firewall). The gates must not all pass while it has none of its records. With --control
it can be reached."""

import shutil
import socket
import subprocess
import sys

from rig import BINARY, Cluster, bind_below_ephemeral, finish

with Cluster(6) as c:
    c.boot(
        lambda host, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 5000"
        )
    )
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"saved")}]}
    assert all(
        c.outcome(0, c.submit(0, manifest)[0], 10) == "complete" for _ in range(10)
    )
    c.kill(5)
    shutil.rmtree(c.home(5) + "/data")
    config = c.home(5) + "/tagflow.toml"
    if "--control" not in sys.argv:
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            bind_below_ephemeral(probe)
            text = (
                open(config)
                .read()
                .replace(
                    "[link]", '[link]\nbind = "127.0.0.1:%d"' % probe.getsockname()[1]
                )
            )
        open(config, "w").write(text)
    c.start(5)
    try:
        waited = subprocess.run(
            [BINARY, "reload", "--wait", "--socket", c.home(5) + "/api.sock"],
            capture_output=True,
            timeout=40,
            check=False,
        ).returncode
    except subprocess.TimeoutExpired:
        waited = "nothing yet"
    checked = subprocess.run(
        [BINARY, "check", "--config", config], capture_output=True, check=False
    ).returncode
    host = c.call(5, "GET", "/v1/host")[1]
finish(
    host["kept_coflows"] >= 10 or (waited != 0 and host["handovers_left"] > 0),
    "the host has %d of its 10 records and %d peers; `reload --wait` gives %s, `check` gives %d, and handovers_left is %d"
    % (
        min(host["kept_coflows"], 10),
        host["peers_connected"],
        waited,
        checked,
        host["handovers_left"],
    ),
)
