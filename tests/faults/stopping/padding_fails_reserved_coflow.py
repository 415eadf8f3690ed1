#!/usr/bin/env python3
"""Declared bytes are reserved at admission, and nothing else takes that space.

A receiver has `max_bytes` of 64 MiB. A coflow of 50 kB, and 40 of 100 bytes, are admitted with declared sizes and
late sources. Others then take the room that the host still offers. The 40 sources arrive one by one, and then the
first. There is no fault and no other program, so all must complete.
So must 700, whose padding outgrows the reserve, also on a file system of that size with no `max_bytes`.
`--control` has one of 4,000 bytes for them all.
"""

import os
import sys

from device import run
from rig import MIB, Cluster, finish


def attempt(c, tiny, is_capped):
    small = [4000] if "--control" in sys.argv else [100] * tiny
    storage = f'dir = "data"\nmax_bytes = {64 * MIB}'
    if not is_capped:
        run("mount", "--mkdir", "-t", "tmpfs", "-o", "size=64M", "disk", c.dir + "/m")
        storage = f'dir = "{c.dir}/m/data"\nkeep_free_bytes = 0'
    c.boot(
        lambda host, text: text.replace('dir = "data"', storage) if host == 1 else text
    )

    def admit(name, size):
        flow = {"from": 0, "to": 1, "path": c.root + "/" + name, "bytes": size}
        return c.submit(0, {"flows": [flow | {"late": True}]})

    def deliver(url, name, size):
        os.rename(c.file("next", os.urandom(size)), c.root + "/" + name)
        c.call(0, "POST", url + "/ready")
        return c.outcome(0, url, 20)

    waiting = []
    for n, size in enumerate([*small, 50_000]):
        url, status, body = admit("late-%d" % n, size)
        assert status == 200, body
        waiting.append((url, "late-%d" % n, size))
    size, count = 32 * MIB, 0
    while size >= 16384:
        count += 1
        url, status, body = admit("fill-%d" % count, size)
        if status == 200:
            assert deliver(url, "fill-%d" % count, size) == "complete"
        else:
            assert body["code"] == "no_space", body
            size //= 2
    ends = [deliver(*coflow) for coflow in waiting]
    failure = c.call(0, "GET", waiting[-1][0])[1].get("failure", "")
    return ends.count("complete"), len(ends), failure


results = []
for tiny, is_capped in [(40, True), (700, True), (700, False)]:
    with Cluster(3) as cluster:
        results.append(attempt(cluster, tiny, is_capped))
finish(
    all(complete == admitted for complete, admitted, _ in results),
    f"complete, admitted, and the failure of the one with 50 kB: {results}",
)
