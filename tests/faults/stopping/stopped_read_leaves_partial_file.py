#!/usr/bin/env python3
"""With `tagflow read -o`, "a file appears only when whole and synced".

The command has written its first flow and waits for the second when it gets SIGTERM, as from `timeout` or a scheduler. Another gets SIGINT. A third then succeeds.
The directory must hold only that one's file. `--control` runs only the third.
"""

import os
import signal
import subprocess
import sys
import time

from rig import BINARY, MIB, Cluster, finish

with Cluster(4) as c:
    c.boot()
    os.mkdir(out := c.dir + "/out")
    flows = [
        {"from": 0, "to": 1, "path": c.file("a", os.urandom(8 * MIB))},
        {"from": 0, "to": 1, "path": c.root + "/late", "late": True},
    ]
    url, _, _ = c.submit(2, {"flows": flows})
    words = [
        BINARY,
        "read",
        url.split("/")[-1],
        "0-1",
        "-o",
        out + "/joined",
        "--socket",
        c.home(1) + "/api.sock",
    ]
    for stop in [] if "--control" in sys.argv else [signal.SIGTERM, signal.SIGINT]:
        command = subprocess.Popen(["env", "--default-signal=INT", *words])
        time.sleep(3)
        command.send_signal(stop)
        command.wait(20)
    os.rename(c.file("early", b"rest"), c.root + "/late")
    subprocess.run(words, check=True)
    left = {
        name: os.path.getsize(out + "/" + name)
        for name in os.listdir(out)
        if name != "joined"
    }
finish(not left, "beside the output there are %s" % (left or "no files"))
