#!/usr/bin/env python3
"""storage.md: `tagflow restore accept` ends a host's wait, and a removed path "stays out of use".

Steps: a lone host has disks a and b. b's files are replaced by a copy of themselves, and b is read-only. The operator
accepts, and removes b with --give-up. The host restarts. Expected: it serves. Came: it waits again, at every start.
With --control b can be written. It needs tests/faults/isolate.
"""

import os
import shutil
import subprocess
import sys

import rig
from pool import until
from rigs.second_disk import SecondDisk

with SecondDisk(1) as c:
    c.found_on_a()
    home = c.home(0)
    c.give_b_a_journal(0)
    saved = c.save(0, 0, 1000)
    c.stop(0)
    shutil.copytree(home + "/b/d", home + "/b/e")
    shutil.rmtree(home + "/b/d")
    os.rename(home + "/b/e", home + "/b/d")
    if "--control" not in sys.argv:
        subprocess.run(["mount", "-o", "remount,ro", home + "/b"], check=True)
    c.start(0)
    accept = [rig.BINARY, "restore", "accept", "--config", home + "/tagflow.toml"]
    code = subprocess.run(accept, capture_output=True, check=False).returncode
    assert c.call(0, "POST", "/v1/host/reload")[0] == 204
    assert until(lambda: c.check(0, *saved) == "ok", 20)
    assert c.command(0, "disk", "remove", home + "/b/d", "--give-up")
    c.stop(0)
    c.start(0)
    got = c.check(0, *saved)
rig.finish(
    got == "ok",
    f"`restore accept` exits with {code}, and after the removal and a restart a read gives {got}",
)
