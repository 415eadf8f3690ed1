#!/usr/bin/env python3
"""Promise (docs/sources.md): "A coflow completes only with the bytes that its files had during their call".

A file is submitted while its sender is down. Its directory is then swapped for another, which gets a marker file. That is
done to a directory that is bound below the root, and to the root itself. Both coflows must fail. It needs root and
tests/faults/isolate."""

import time
from pathlib import Path

from rig import Cluster, finish
from rigs.operating import sh

SWAPS = {
    "out/part": "umount in/out; cd volumes; mv current was; mv next current; mount --bind current ../in/out; touch current/_SUCCESS",
    "part": "umount in/out; mv in was; mv next in; touch in/_SUCCESS",
}
with Cluster(4) as c:
    c.boot()
    for name in "part", "../volumes/current/part":
        c.file(name, data := b"one" * 1000)
    for name in "../next/part", "../volumes/next/part":
        c.file(name, b"two" * 1000)
    c.stop(3)
    sh(f"set -e; cd {c.dir}; mkdir in/out; mount --bind volumes/current in/out")
    c.start(3)
    record, end = Path(c.home(3), "api.sock.mounts"), time.time() + 10
    while f'"{c.root}"' not in record.read_text() and time.time() < end:
        time.sleep(0.05)
    reads = {}
    for name, swap in SWAPS.items():
        c.await_founding()
        c.stop(3)
        flow = {"from": 3, "to": 1, "path": f"{c.root}/{name}"}
        url, status, answer = c.submit(0, {"flows": [flow]})
        assert status == 200, answer
        sh(f"set -e; cd {c.dir}; {swap}")
        c.start(3)
        reads[name] = c.outcome(0, url, 30), c.check(1, url, data)
finish(set(reads.values()) == {("source_changed",) * 2}, str(reads))
