#!/usr/bin/env python3
"""`rekey` replaces keys "with no failure", and a key file may be one "that root owns and the daemon's group may read".

Hosts run in place as an ordinary user, with keys of root:group, mode 440. Root runs `rekey add`. Each host must reload, and start again
after a stop. With --control the daemon's user owns the keys, mode 600. Needs root."""

import os
import shutil
import subprocess
import sys

import rig
from rig import Cluster, finish

USER = 54321
with Cluster(3) as c:
    rig.BINARY = shutil.copy(rig.BINARY, c.dir)
    c.boot()
    for host in range(3):
        c.kill(host)
    subprocess.run(["chown", "-R", "%d:%d" % (USER, USER), c.dir], check=True)
    for host in range(3):
        if "--control" not in sys.argv:
            os.chown(c.home(host) + "/host.key", 0, USER)
            os.chmod(c.home(host) + "/host.key", 0o440)
        c.start(host, user=USER, group=USER, extra_groups=[])
        assert c.call(host, "POST", "/v1/host/reload")[0] == 204
    subprocess.run(
        [rig.BINARY, "rekey", "add", "--dir", c.dir + "/c"],
        check=True,
        capture_output=True,
    )
    mode = os.stat(c.home(0) + "/host.key").st_mode & 0o777
    reloads = [c.call(host, "POST", "/v1/host/reload") for host in range(3)]
    c.kill(0)
    c.start(0, user=USER, group=USER, extra_groups=[])
    starts = c.daemons[0].poll() is None
finish(
    starts and all(status == 204 for status, _ in reloads),
    "after `rekey add` the key's mode is %o, a reload gives %s, and the host %s"
    % (mode, reloads[0], "starts" if starts else "does not start"),
)
