#!/usr/bin/env python3
# Mechanism: the store's files
"""A bit flips in each batch that a rerouted receiver has handed on. Neither the verdict nor its leave may drop its sound copy."""

import os

from addressed import Site
from rig import finish
from streams import Stream

with Site(5) as c:
    c.found()
    c.settled()
    streams = {Stream(c): os.urandom(100_000) for _ in range(2)}
    for s, data in streams.items():
        s.call("PUT", "/batches/0/bytes", data, host=3)
        s.call("PUT", "/reroutes/0", {"receivers": [{"from": 3, "to": 4}]})
        assert s.read(4, 0) == data
    flipped = 0
    for path in c.segments("data", 4):
        with open(path, "r+b") as segment:
            stored = segment.read()
            for data in streams.values():
                if (at := stored.find(data[5000:5016])) >= 0:
                    flipped += os.pwrite(segment.fileno(), bytes([data[5000] ^ 1]), at)
            os.fsync(segment)
    assert flipped == 2
    verdict = next(iter(streams)).finish()
    assert c.command(3, "leave", seconds=20)
    c.kill(3)
    c.kill(4)
    c.start(4)
    whole = [s.read(4, 0) == data for s, data in streams.items()]
finish(all(whole), f"whole after the verdict ({verdict}) and after the leave: {whole}")
