#!/usr/bin/env python3
"""docs/api.md: "every call is safe to repeat". docs/membership.md: a cluster has "up to 256 unrevoked tokens".

Steps: two of three hosts are paused for a little over `call_timeout_ms`, which is the default. Meanwhile the operator
runs `tagflow token create --stable --no-expiry` once, on the third. The command repeats its call, and succeeds.
Expected: one new token. Came: several, all good for ever and for stable hosts. The operator was shown one, and the
others stay good when that is revoked. Every host has them on its disk.
With --control no host is paused."""

import signal
import subprocess
import sys
import time

from pool import Pool
from rig import BINARY, finish

with Pool(3) as c:
    c.boot()
    c.save(0, 1, 100)
    paused = [] if "--control" in sys.argv else [c.daemons[1], c.daemons[2]]
    for daemon in paused:
        daemon.send_signal(signal.SIGSTOP)
    line = [
        BINARY,
        "token",
        "create",
        "--stable",
        "--no-expiry",
        "--socket",
        c.home(0) + "/api.sock",
    ]
    command = subprocess.Popen(line, stdout=subprocess.PIPE, text=True)
    time.sleep(25 if paused else 0)
    for daemon in paused:
        daemon.send_signal(signal.SIGCONT)
    shown = command.communicate(timeout=60)[0].split("-")[1:2]
    time.sleep(3)
    good = [it["id"] for it in c.call(0, "GET", "/v1/tokens")[1] if not it["revoked"]]
finish(
    len(good) <= 1,
    f"one `token create` printed {shown}, and these tokens are good: {good}",
)
