#!/usr/bin/env python3
"""`tagflow add` answers `conflict` to its own repeat, once the saved batch's source has been deleted.

Promise (`tagflow add --help`): "Repeating it with the same flows changes nothing". api.md: "every call is safe to
repeat". batches.md: once a batch is saved, "The sources may be deleted or rewritten".

Steps: on a cluster that is all on this machine, add a batch, delete its source once it is saved, and repeat the command.

Expected: success.
Came: "batch 0 was added with other flows (conflict)".

With --control the source stays.
"""

import os
import subprocess
import sys

from rig import BINARY, Cluster, finish
from streams import Stream

with Cluster(3) as c:
    c.boot()
    s, path = Stream(c), c.file("a", b"hello")
    command = [BINARY, "add", s.url.split("/")[-1], "0", "--flow", f"0:1:{path}"]
    command += ["--socket", c.home(0) + "/api.sock"]
    subprocess.run(command, capture_output=True, check=True)
    assert s.fate(0) == "saved"
    if "--control" not in sys.argv:
        os.unlink(path)
    again = subprocess.run(command, capture_output=True, check=False, text=True)
finish(
    again.returncode == 0, f"the repeat gave {(again.stdout + again.stderr).strip()}"
)
