#!/usr/bin/env python3
"""`tagflow read --partitions` waits four minutes for a dead daemon.

Promise (docs/api.md): "Once a daemon has answered, a command waits up to 60 s for each restart or overload to pass."

Steps: the command waits for a late source, and its daemon is killed for good.
Expected: it fails after about 60 s.
Came: it still runs after 90 s. With --long the script waits for its end.

--control reads the same bytes as a flow.
"""

import subprocess
import sys
import time
from contextlib import suppress

from rig import BINARY, Cluster, finish

with Cluster(1) as c:
    c.boot()
    sender = {"host": 0, "path": c.root + "/a", "index": c.root + "/i", "late": True}
    shuffle = {"senders": [sender], "receivers": [{"host": 0}], "partitions": [0, 1]}
    coflow = c.submit(0, {"shuffles": [shuffle]})[2]["id"]
    words = ["0"] if "--control" in sys.argv else ["--partitions", "0"]
    words += ["-o", c.dir + "/out", "--socket", c.home(0) + "/api.sock"]
    command = subprocess.Popen([BINARY, "read", coflow, *words])
    time.sleep(3)
    assert command.poll() is None
    c.kill(0)
    began = time.time()
    with suppress(subprocess.TimeoutExpired):
        command.wait(290 if "--long" in sys.argv else 90)
    took, status = time.time() - began, command.poll()
    command.kill()
finish(
    took < 80,
    f"{took:.0f} s after its daemon's death, the command's status is {status}",
)
