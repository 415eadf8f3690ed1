#!/usr/bin/env python3
# Expected to fail
"""An attempt that root adds to a tenant's coflow loses its task, so two attempts are saved and a reducer gets the task's rows twice.

Promise (batches.md): "The write that saves an attempt drops its rivals", and "no reader sees an attempt that loses".
api.md: "An operator may use any coflow".

Steps: the tenant `team` opens an independent coflow, and saves an attempt at task 7. Root runs
`tagflow add ID 1 --task 7` with the same map output. The tenant seals, and reads partition 0. No fault.

Expected: root's attempt is `superseded` (or refused), and the read has one frame.
Came: both attempts are `saved`, root's with no task, and the read has the task's rows twice.

With --control the tenant adds the second attempt itself.
"""

import json
import struct
import subprocess
import sys

from rig import BINARY, Cluster, finish
from streams import Stream

TOKEN = "the-token-of-the-team"
ROWS = b"the rows of task 7\n"

with Cluster(3) as c:
    c.boot(lambda _, text: text + f'\n[[tenants]]\nname = "team"\ntoken = "{TOKEN}"\n')
    data = c.file("map7.data", ROWS)
    index = c.file("map7.index", struct.pack(">2Q", 0, len(ROWS)))

    def attempt(host):
        senders = [{"host": host, "path": data, "index": index}]
        shuffle = {"senders": senders, "receivers": [{"host": 2}], "partitions": [0, 1]}
        return {"shuffles": [shuffle]}

    s = Stream(c, token=TOKEN)
    s.call("PUT", "/batches/0?task=7", attempt(0))
    assert s.fate(0) == "saved"
    manifest = c.file("again.json", json.dumps(attempt(1)).encode())
    command = [BINARY, "add", s.url.split("/")[-1], "1", "--task", "7", manifest]
    command += ["--socket", c.home(0) + "/api.sock"]
    if "--control" in sys.argv:
        command += ["--token", TOKEN]
    subprocess.run(command, capture_output=True, check=False)
    assert s.call("POST", "/seal?wait_ms=20000")["state"] == "complete"
    events = s.call("GET", "/batches")["events"]
    events = [(it["batch"], it.get("task"), it["state"]) for it in events]
    body = s.call("POST", "/partitions", {"first": 0, "end": 1}, host=2)
finish(
    body.count(ROWS) == 1,
    f"the reducer got task 7's rows {body.count(ROWS)} time(s); (batch, task, state): {events}",
)
