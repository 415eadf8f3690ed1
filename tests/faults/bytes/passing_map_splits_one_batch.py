#!/usr/bin/env python3
"""A coflow completes only with one version of each path (docs/sources.md), also within one batch.

A finished, closed file on tmpfs goes from host 0 to hosts 1 and 2 in one manifest, while host 2 is paused. Once host 1's flow has been
read, a program maps the file, rewrites it and closes it. Then host 2 goes on. The coflow should fail with `source_changed`. It completes,
with the old bytes on host 1 and the new on host 2. That is tried with the whole file, and with its halves as extents.
With `--control`, the program uses `write` in place of a map. It needs root.
"""

import mmap
import os
import signal
import subprocess
import sys
import time

from rig import Cluster, finish, new_id

SIZE = 200_000


def rewrite(path, data):
    with open(path, "r+b") as file:
        if "--control" in sys.argv:
            return file.write(data)
        with mmap.mmap(file.fileno(), 0) as view:
            assert view[:] != data
            view[:] = data


def attempt(in_halves):
    old, new = os.urandom(SIZE), os.urandom(SIZE)
    path, half = c.file(new_id(), old), SIZE // 2
    cuts = [slice(0, half), slice(half, SIZE)] if in_halves else [slice(0, SIZE)] * 2
    extent = lambda cut: {
        "extents": [{"path": path, "offset": cut.start, "length": half}]
    }
    sources = [extent(cut) if in_halves else {"path": path} for cut in cuts]
    time.sleep(0.1)
    c.daemons[2].send_signal(signal.SIGSTOP)
    url = c.submit(
        0, {"flows": [{"from": 0, "to": 1 + n, **it} for n, it in enumerate(sources)]}
    )[0]
    assert c.check(1, url, old[cuts[0]]) == "ok"
    rewrite(path, new)
    c.daemons[2].send_signal(signal.SIGCONT)
    outcome = c.outcome(0, url, 30)
    if outcome != "complete":
        return outcome
    got = [c.call(1 + n, "GET", "%s/flows/0/%d" % (url, n))[1] for n in range(2)]
    versions = [
        {old[cut]: "old", new[cut]: "new"}.get(it) for cut, it in zip(cuts, got)
    ]
    return "complete with %s and %s bytes" % tuple(versions)


with Cluster(4) as c:
    subprocess.run(["mount", "-t", "tmpfs", "none", c.root], check=True)
    try:
        c.boot()
        c.save(0, 2, 1)
        ends = [attempt(False), attempt(True)]
    finally:
        subprocess.run(["umount", "--lazy", c.root], check=False)
finish(
    set(ends) <= {"source_changed", "complete with old and old bytes"},
    "whole file: %s; halves: %s" % tuple(ends),
)
