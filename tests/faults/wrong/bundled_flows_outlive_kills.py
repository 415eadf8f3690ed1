#!/usr/bin/env python3
"""Small flows of every form of manifest share their grants, wait for no late source, and keep their own bytes when
their receiver and then their sender are killed while they move."""

import itertools
import os
import random
import re
import struct
import time

from rig import Cluster, finish

MAPPERS, REDUCERS = 40, 100
rng = random.Random(1)


def metric(name):
    page = c.call(2, "GET", "/metrics")[1].decode()
    return float(re.search(r"^tagflow_%s_total (\S+)$" % name, page, re.MULTILINE)[1])


def write_stage():
    """A manifest, and the bytes of its flows in order. The first flow's source is late."""
    flows = [{"from": 1, "to": 2, "path": c.root + "/late", "late": True}]
    senders, listed, shuffled = [], [b"late"], []
    for mapper in range(MAPPERS):
        sizes = [rng.choice([0, 1, 900, 9_000, 90_000]) for _ in range(REDUCERS)]
        parts = [rng.randbytes(size) for size in sizes]
        bounds = struct.pack(">%dQ" % (REDUCERS + 1), 0, *itertools.accumulate(sizes))
        data = b"".join(parts)
        path, index = c.file("%d" % mapper, data), c.file("%d.index" % mapper, bounds)
        senders.append({"host": 1, "path": path, "index": index})
        shuffled += parts
        for at in range(5):
            extents = [{"path": path, "offset": 777 * at, "length": 5_000}] * 2
            slices = {"files": [[path, index]], "first": at, "end": at + 1}
            flows += [
                {"from": 1, "to": 2, "extents": extents},
                {"from": 1, "to": 2, "slices": slices},
            ]
            listed += [data[777 * at :][:5_000] * 2, bounds[8 * at :][:16] + parts[at]]
    shuffle = {"senders": senders, "receivers": [{"host": 2}] * REDUCERS}
    return {"flows": flows, "shuffles": [shuffle]}, listed + shuffled


def await_saved(url, flows):
    until = time.time() + 60
    while c.call(0, "GET", url)[1].get("flows_saved", 0) < flows:
        if time.time() > until:
            finish(False, "fewer than %d flows were saved" % flows)
        time.sleep(0.01)


def is_right(url):
    body = c.call(
        2, "POST", url + "/read", {"flows": [{"index": 0, "count": len(expected)}]}
    )[1]
    frames = (struct.pack(">IIQ", 0, n, len(it)) + it for n, it in enumerate(expected))
    return body == b"".join(frames)


with Cluster(3) as c:
    c.boot()
    manifest, expected = write_stage()
    calm = c.submit(0, manifest)[0]
    await_saved(calm, len(expected) - 1)
    grants, quanta = metric("grants"), sum(map(len, expected)) / 60_000
    shaken = c.submit(0, manifest)[0]
    for victim, share in [(2, 0.1), (1, 0.5)]:
        await_saved(shaken, share * len(expected))
        c.kill(victim)
        c.start(victim)
    os.rename(c.file("draft", b"late"), c.root + "/late")
    ends = [c.outcome(0, url, 60) for url in (calm, shaken)]
    right = ends == ["complete"] * 2 and is_right(calm) and is_right(shaken)
finish(
    right and grants < quanta + len(expected) / 4,
    "%s, %s bytes, and %d grants for %d flows of %d quanta"
    % (ends, "right" if right else "wrong", grants, len(expected), quanta),
)
