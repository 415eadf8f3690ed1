#!/usr/bin/env python3
# Mechanism: the store's files
""" "After a flipped bit in the journal, the host starts from the state before it, logs that, and catches up."

A cluster of one host completes a coflow, idles, and is stopped cleanly. One bit flips in the journal's last frame. The next
start must say that the journal is damaged. `--control` flips the bit one frame earlier.
"""

import glob
import os
import struct
import sys
import time

from rig import Cluster, finish

with Cluster(1) as c:
    c.boot()
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 0, "path": c.file("a", os.urandom(100_000))}]}
    )
    assert c.outcome(0, url, 20) == "complete"
    time.sleep(3)
    c.daemons[0].terminate()
    assert c.daemons.pop(0).wait() == 0
    frames = []
    for path in glob.glob(c.home(0) + "/data/segment-journal-*"):
        data = open(path, "rb").read()
        frames += [
            (*struct.unpack_from("<QQ", data, at + 8), path, at)
            for at in range(0, len(data), 4096)
            if data[at : at + 8] == b"Tagflow1"
        ]
    _, _, path, at = sorted(frames)[-2 if "--control" in sys.argv else -1]
    with open(path, "r+b") as journal:
        journal.seek(at + 50)
        byte = journal.read(1)[0]
        journal.seek(at + 50)
        journal.write(bytes([byte ^ 1]))
    c.start(0)
    outcome, log = c.outcome(0, url, 10), open(c.home(0) + "/log").read()
finish(
    "journal" in log,
    "the log %s the journal, and the coflow answers %s"
    % ("names" if "journal" in log else "does not name", outcome),
)
