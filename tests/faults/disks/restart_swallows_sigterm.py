#!/usr/bin/env python3
"""A SIGTERM that comes as the daemon starts again by itself must end it.

Steps: a lone host starts without its only journal, which is then mounted. It is told to stop as it logs "starting again".
With --control it is told once it serves again.
"""

import shutil
import subprocess
import sys

from pool import until
from rig import BINARY, finish
from rigs.second_disk import SecondDisk

with SecondDisk(1) as c:
    [disk], home = c.found_on_a(), c.home(0)
    c.stop(0)
    c.start_with(0, "ab")
    c.stop(0)
    lost = 0
    for _ in range(3):
        shutil.rmtree(home + "/b/d")
        disk.detach()
        line = [BINARY, "daemon", "--config", home + "/tagflow.toml"]
        c.daemons[0] = daemon = subprocess.Popen(line, stderr=subprocess.PIPE)
        assert until(lambda: "epoch" in c.info(0), 60)
        disk.mount()
        assert any(b"starting again" in it for it in daemon.stderr)
        if "--control" in sys.argv:
            assert until(lambda: c.info(0).get("epoch"), 60)
        daemon.terminate()
        if not until(lambda: daemon.poll() is not None, 20):
            lost += bool(c.info(0).get("epoch"))
            c.stop(0)
        c.start_with(0, "ab")
        assert c.command(0, "disk", "remove", home + "/b/d")
        c.stop(0)
        c.start_with(0, "a")
        c.stop(0)
        c.edit(0, lambda it: it.replace('/a/d"', f'/a/d", "{home}/b/d"'))
finish(not lost, f"{lost} of 3 daemons served on after SIGTERM")
