#!/usr/bin/env python3
"""A repeated `keep` says that a replaced file is kept, and has only the earlier file's bytes.

Promise (C22, I2): `keep` answers once the files are synced, and they "may be deleted afterwards". The same batch
number with other contents is a `conflict`.

Steps, with no fault: a task keeps a file and deletes it. It runs again, writes other bytes under that name, and keeps
that under the same batch number.
Expected: `conflict`, as for the same bytes on standard input.
Came: status 0 and a path, which has the first run's bytes. The task deletes the only copy of the second's.

--control hands the bytes over on standard input.
"""

import os
import subprocess
import sys

from rig import BINARY, Cluster, finish


def keep(data):
    path = c.file("map.bin", data)
    command = [
        BINARY,
        "keep",
        url.split("/")[-1],
        "0",
        "-" if "--control" in sys.argv else path,
    ]
    command += ["--socket", c.home(0) + "/api.sock"]
    status = subprocess.run(
        command, input=data, check=False, capture_output=True, timeout=60
    ).returncode
    os.unlink(path)
    return status


with Cluster(3) as c:
    c.boot()
    url, _, _ = c.submit(0, {"open": True, "independent": True})
    assert keep(b"first") == 0
    status, read = keep(b"the second run"), c.check(0, url, b"the second run")
finish(
    status != 0 or read == "ok",
    f"the second keep exits with {status}"
    + ("" if status else f", and a read gives {read}"),
)
