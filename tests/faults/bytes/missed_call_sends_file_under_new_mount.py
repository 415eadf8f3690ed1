#!/usr/bin/env python3
"""docs/sources.md: a sender that missed a call sends only files that are unchanged since; "a rename, a link or a new
mode counts as a change, also of a directory or link on its path".

A file is submitted while its sender's daemon is down. The source's volume is then replaced by another, which has an older
file of the same name. Expected: `source_changed`. Came: `complete`, with the other volume's bytes.

`--unmount` only unmounts the volume, which bares an older file beneath. `--touch` uses no mount: it renames a directory into
place and touches it. `--control` changes nothing. It needs root and tests/faults/isolate.
"""

import sys
import time

from rig import finish
from rigs.operating import Site, sh

with Site(4) as c:
    c.boot()
    assert c.settles()
    c.file("out/part", b"old" * 1000)
    if "--touch" not in sys.argv:
        sh(f"cd {c.root}; mkdir vol; mount -t tmpfs a vol; mount -t tmpfs b out")
    c.file("vol/part", b"old" * 1000)
    path = c.file("out/part", data := b"new" * 1000)
    sh(f"sync -f {c.root}")
    time.sleep(1)
    c.stop(3)
    url, status, _ = c.submit(0, {"flows": [{"from": 3, "to": 1, "path": path}]})
    assert status == 200
    time.sleep(1)
    steps = {
        "": "umount out; mount --bind vol out",
        "--unmount": "umount out",
        "--touch": "mv out was; mv vol out; touch out",
        "--control": ":",
    }
    sh(f"set -e; cd {c.root}; " + steps["".join(sys.argv[1:])])
    c.start(3)
    verdict, read = c.outcome(0, url, 30), c.check(1, url, data)
finish(read != "wrong bytes", f"the coflow is {verdict}, and its flow gives: {read}")
