#!/usr/bin/env python3
"""Under the Helm chart, a first pod that loses its volume founds a separate cluster if the tokens' secret is gone.

Promise: P2, and membership.md: "An empty disk alone never founds a cluster." kubernetes.md admits it: "Keep that secret."

Steps: six stable pods run the chart's own start script, with no kubelet. A coflow completes. The secret is deleted, and the
first pod starts again on an empty volume. The others run throughout, and nothing is cut. A client on the first pod's node
asks for the coflow, repeats its submission and cancels it.
Expected: the pod waits, or says `complete` or `unavailable`. Came: it is healthy, and says `not_found` and `cancelled`.
With --control the secret stays. It needs root.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from addressed import Site, at
from pool import until
from rig import BINARY, finish
from rigs.mishaps import CONTROL, said

ENTER = """
mount -t tmpfs pod /run
mount -t tmpfs pod /var/lib
mount --mkdir --bind "$1" /run/tagflow
mount --mkdir --bind "$1/state" /var/lib/tagflow
mount --mkdir --bind "$2/config" /run/tagflow-config
mount --mkdir --bind "$2/token" /run/tagflow-token
exec sh /run/tagflow-config/start
"""
COMMON = """roots = ["%s"]
[link]
gbps = 1
realtime = false
[storage]
dir = "/var/lib/tagflow/data"
[api]
socket = "/run/tagflow/api.sock"
"""


def serves(pod, seed):
    os.makedirs(c.home(pod) + "/state", exist_ok=True)
    env = dict(
        os.environ,
        PATH=f"{c.dir}/bin:{os.environ['PATH']}",
        TAGFLOW_LOG="warn",
        RACK_FILE="",
    )
    env |= {
        "NODE_IP": at(pod).split(":")[0],
        "POD_NAME": f"t-stable-{pod}",
        "FOUNDER": "t-stable-0",
    }
    env |= {"SEEDS": at(seed), "SECRET": "t-tokens", "TRANSIENT": "false"}
    log = open(c.home(pod) + "/log", "a")
    command = ["unshare", "--mount", "sh", "-ec", ENTER, "pod", c.home(pod), c.dir]
    c.daemons[pod] = subprocess.Popen(command, stdout=log, stderr=log, env=env)
    return until(lambda: c.info(pod).get("epoch"), 15)


with Site(6) as c:
    for name in ("config", "token", "bin"):
        os.mkdir(f"{c.dir}/{name}")
    shutil.copy("packaging/helm/tagflow/files/start", c.dir + "/config")
    Path(c.dir, "config/common.toml").write_text(COMMON % c.root)
    os.symlink(BINARY, c.dir + "/bin/tagflow")
    assert serves(0, 0)
    secret = Path(c.dir, "token/token")
    secret.write_text(c.command(0, "token", "create", "--no-expiry", "--stable"))
    assert all(serves(pod, 0) for pod in range(1, 6)) and c.settled()
    url = c.submit(4, {"open": True})[0]
    c.call(
        4,
        "PUT",
        url + "/batches/0",
        {"flows": [{"from": 4, "to": 5, "path": c.file("a", b"saved")}]},
    )
    assert said(c.call(4, "POST", url + "/seal?wait_ms=10000")) == "complete"
    c.kill(0)
    shutil.rmtree(c.home(0))
    if not CONTROL:
        secret.unlink()
    serves(0, 1)
    time.sleep(5)
    health, first = c.call(0, "GET", "/healthz")[0], c.outcome(0, url, 0)
    c.call(0, "PUT", url, {"open": True})
    second, elsewhere = said(c.call(0, "POST", url + "/cancel")), c.outcome(4, url, 0)
finish(
    first != "not_found" and second != "cancelled",
    f"at the first pod /healthz gives {health}, a status {first} and a cancel {second}. Another pod says {elsewhere}",
)
