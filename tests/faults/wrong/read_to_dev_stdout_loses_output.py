#!/usr/bin/env python3
"""`tagflow read` gives the flow's bytes, or an error.

A program runs `tagflow read -o /dev/stdout`, and captures its output in a temporary file that has no name. A link of its own to
/proc/self/fd/1 stands in for /dev/stdout, because root's command would replace that. `--control` captures it in a pipe."""

import os
import subprocess
import sys
import tempfile

from rig import BINARY, Cluster, finish

with Cluster(3) as c, tempfile.TemporaryFile() as capture:
    c.boot()
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"rows")}]}
    )
    link = c.dir + "/stdout"
    os.symlink("/proc/self/fd/1", link)
    done = subprocess.run(
        [
            BINARY,
            "read",
            url.split("/")[-1],
            "0",
            "-o",
            link,
            "--socket",
            c.home(1) + "/api.sock",
        ],
        stdout=subprocess.PIPE if "--control" in sys.argv else capture,
        check=False,
    )
    got, kept = done.stdout or os.pread(capture.fileno(), 100, 0), os.path.islink(link)
finish(
    kept and (done.returncode != 0 or got == b"rows"),
    "exit %d, the output is %r, and the link %s"
    % (done.returncode, got, "stays" if kept else "is now a regular file"),
)
