#!/usr/bin/env python3
"""One tenant's unusable root "refuses its own sources, and stops nothing else".

One tenant's root is on a FUSE mount whose server stops answering. A reload that revokes another tenant's token must still take effect, and the
host must still start after a restart. With --control the server goes on answering. Needs root and bindfs."""

import os
import signal
import subprocess
import sys
import time

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
OLD, NEW = "old-token-0123456789", "new-token-0123456789"
with Cluster(1) as c:
    share = c.root + "/share"
    os.makedirs(c.dir + "/server/etl")
    os.mkdir(share)
    server = subprocess.Popen(["bindfs", "-f", c.dir + "/server", share])
    try:
        while not os.path.ismount(share):
            time.sleep(0.05)
        c.boot(
            lambda host, text: (
                text
                + '\n[[tenants]]\nname = "etl"\nroots = ["%s/etl"]\n[[tenants]]\nname = "web"\ntoken = "%s"\n'
                % (share, OLD)
            )
        )
        if "--control" not in sys.argv:
            server.send_signal(signal.SIGSTOP)
        time.sleep(2)
        path = c.home(0) + "/tagflow.toml"
        text = open(path).read().replace(OLD, NEW)
        with open(path, "w") as out:
            out.write(text)
        reload = c.call(0, "POST", "/v1/host/reload", timeout=20)[0]
        old = c.call(0, "GET", "/v1/host", token=OLD, timeout=5)[0]
        c.kill(0)
        try:
            c.start(0)
            starts = c.daemons[0].poll() is None
        except RuntimeError:
            starts = False
        log = open(c.home(0) + "/log").read()
    finally:
        server.kill()
        server.wait()
        subprocess.run(["umount", "--lazy", share], check=False)
finish(
    reload == 204 and old == 401 and starts,
    "the reload gives %s, the revoked token %d, and the host %s; its log names the root: %s"
    % (
        reload or "no answer in 20 s",
        old,
        "starts" if starts else "has not started in 30 s",
        "share" in log,
    ),
)
