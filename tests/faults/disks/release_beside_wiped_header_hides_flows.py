#!/usr/bin/env python3
# Mechanism: the store's files
"""A wiped header must hide no flow whose bytes are whole, also after a release has punched its segment.

Promise: the store's README: `segment-salt-` has "that segment's salt, in case its first block is damaged". Past a lost header
a start with no journal finds the frame by its table, and keeps its sound pieces.

Steps: small coflows complete together, so that they share frames, and their sources are deleted. In one round the first block
of each segment with zeros is wiped, and in the other every fourth frame's header. Neither has any flow's bytes. Half of the
coflows are released, and their space is punched out. The receiver then starts with no journal.
Expected: every coflow that was not released gives its bytes. With --control the same damage comes after the punches.
"""

import glob
import os
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish

CONTROL, SIZE, BLOCK, HEADER = "--control" in sys.argv, 24 << 10, 4096, 48


def wipe(path, places, length):
    with open(path, "r+b") as segment:
        for at in places:
            os.pwrite(segment.fileno(), bytes(length), at)
        os.fsync(segment.fileno())


def first_blocks(directory):
    for salt in glob.glob(directory + "/segment-salt-*"):
        wipe(re.sub(r"salt-(\d+)-\w+$", r"\1", salt), [0], BLOCK)


def headers(directory):
    for path in glob.glob(directory + "/segment-[0-9]*"):
        with open(path, "rb") as segment:
            data = segment.read()
        starts = range(0, len(data), BLOCK)
        frames = [at for at in starts if data.startswith(b"Tagflow1", at)]
        wipe(path, frames[::4], HEADER)


def lost_by(damage):
    with Cluster(3) as c, ThreadPoolExecutor(8) as pool:
        c.boot()
        directory = c.home(0) + "/data"
        saved = list(pool.map(lambda n: c.save(1 + n % 2, 0, SIZE), range(600)))
        if not CONTROL:
            damage(directory)
        for url, _ in saved[::2]:
            assert c.call(1, "DELETE", url)[0] == 200
        time.sleep(8)
        if CONTROL:
            damage(directory)
        live = saved[1::2]
        assert {c.check(0, *it) for it in live} == {"ok"}
        c.stop(0)
        for path in glob.glob(directory + "/segment-journal-*"):
            os.unlink(path)
        c.start(0)
        c.await_founding()
        ends = pool.map(lambda it: c.check(0, *it), live)
        return [end for end in ends if end != "ok"]


lost = {damage.__name__: lost_by(damage) for damage in (first_blocks, headers)}
counts = {name: (len(ends), *set(ends)) for name, ends in lost.items()}
finish(not any(lost.values()), f"of 300 complete coflows each, these fail: {counts}")
