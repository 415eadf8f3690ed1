#!/usr/bin/env python3
# Expected to fail
"""The same `tagflow submit --id` or `tagflow add` gives `conflict` once its saved source has been deleted.

Promise (docs/api.md): "`submit` is safe to repeat with `--id`", and "every call is safe to repeat". `tagflow add --help`:
"Repeating it with the same flows changes nothing". docs/batches.md and docs/copies.md let these sources be deleted.

Steps: on a cluster that is all on one machine, run each command, wait until its flow is saved, delete the source, and
run the same command again, as a script does that is started again.
Expected: status 0, as over HTTP, or on a cluster of several machines.
Came: `conflict`, since the command declared the file's size the first time, and cannot now.

--control keeps the source.
"""

import os
import subprocess
import sys

from rig import BINARY, Cluster, finish

with Cluster(3) as c:
    c.boot()

    def command(*words):
        words = [BINARY, *words, "--socket", c.home(0) + "/api.sock"]
        return subprocess.run(words, capture_output=True, text=True, check=False)

    path = c.file("data", b"rows")
    whole = command("new-id").stdout.strip()
    opened = command("submit", "--independent").stdout.strip()
    calls = [
        ["submit", "--id", whole, "--copies", "2", "--wait", "--flow", "0:1:" + path],
        ["add", opened, "0", "--flow", "0:0:" + path],
    ]
    assert not any(command(*words).returncode for words in calls)
    assert command("read", opened, "0").stdout == "rows"
    if "--control" not in sys.argv:
        os.unlink(path)
    again = [command(*words) for words in calls]
    errors = [it.stderr.strip() for it in again if it.returncode]
finish(not errors, f"the repeats' errors are {errors}")
