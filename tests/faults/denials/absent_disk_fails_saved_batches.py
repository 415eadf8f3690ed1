#!/usr/bin/env python3
"""A flow that may be on an unmounted disk is not `data_lost` until that disk is given up (docs/storage.md, "Reading").

An independent coflow's batch is saved on host 0, and its source is deleted, as docs/batches.md allows. Host 0 restarts, and that disk is
mounted 5 s late. The owner seals the coflow meanwhile. The verdict should wait, as it does for a host that is down. Instead the batch is
reported `lost`, and the coflow fails for good with `data_lost`, though its flow reads back whole. With `--control` the disk stays
mounted. It needs root.
"""

import os
import time

from rig import Cluster, finish
from rigs.late_disk import LateDisk
from streams import Stream

with Cluster(4) as c:
    disk, data = LateDisk(c), os.urandom(300_000)
    stream, path = Stream(c, 1), c.file("source", data)
    stream.add(0, [(1, 0, path)])
    assert stream.fate(0) == "saved"
    os.unlink(path)
    disk.restart()
    time.sleep(2)
    stream.call("POST", "/seal")
    time.sleep(3)
    disk.come_back()
    time.sleep(3)
    outcome, is_intact = stream.finish(), stream.read(0, 0) == data
    stream.follow()
    disk.image.detach()
finish(
    outcome == "complete" and is_intact and stream.states[0] == ["saved"],
    "the coflow ends as %s, its batch was %s, and its flow is intact: %s"
    % (outcome, stream.states[0], is_intact),
)
