#!/usr/bin/env python3
"""CHANGELOG: "No lease lapses under a reader or a waiter whose host has a backlog, or is cut off for less than the host timeout."

The owner submits a coflow with a lease of 3 s at host 0, and waits there. One flow is saved on host 2, and one has a late source. Host 0, which
has no flows, is paused for 16 s. The coflow must then complete, and keep its saved flow. With `--control` host 5 admits it, and the owner
still waits at host 0, which is still paused. `--cut` drops host 0's packets in place of the pause, and needs root and nft.
"""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish

CUT = "--cut" in sys.argv
if CUT and "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
run = lambda line: subprocess.run(line, shell=True, check=True)
CUT and run("ip link set lo up")

with Cluster(6) as c, ThreadPoolExecutor() as pool:
    c.boot()
    time.sleep(3)
    flows = [
        {"from": 1, "to": 2, "path": c.file("a", b"saved")},
        {"from": 1, "to": 2, "path": c.root + "/late", "late": True},
    ]
    url, status, body = c.submit(
        5 if "--control" in sys.argv else 0, {"flows": flows, "lease_ms": 3000}
    )
    assert status == 200, body
    wait = pool.submit(c.outcome, 0, url, 50)
    assert c.call(2, "GET", url + "/flows/0/0")[1] == b"saved"
    time.sleep(4)
    assert not wait.done(), wait.result()
    if CUT:
        port = open(c.dir + "/addresses").readline().strip().split(":")[1]
        pid = c.daemons[0].pid
        lines = subprocess.check_output(["ss", "-uanpH"], text=True).splitlines()
        ports = {l.split()[3].rsplit(":", 1)[1] for l in lines if "pid=%d," % pid in l}
        run(
            "nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }; "
            "add rule ip cut in udp dport %s drop; add rule ip cut in udp sport { %s } drop'"
            % (port, ",".join(ports))
        )
    else:
        c.daemons[0].send_signal(signal.SIGSTOP)
    time.sleep(16)
    run("nft delete table ip cut") if CUT else c.daemons[0].send_signal(signal.SIGCONT)
    os.rename(c.file("next", b"late"), c.root + "/late")
    end = wait.result()
    end = c.outcome(0, url, 20) if end == "unavailable" else end
    read = c.call(2, "GET", url + "/flows/0/0")[1]
finish(
    end == "complete" and read == b"saved",
    f"the owner's wait gives {end}, and a read of the saved flow {read}",
)
