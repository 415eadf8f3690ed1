#!/usr/bin/env python3
"""P1, P3: on a fast link into tmpfs, where the receiving threads write the log themselves, every byte is saved once.

Two hosts send flows of uneven sizes to a third. It is killed three times as the bytes come, and again after the verdict.
Needs root, for the mount.
"""

import os
import random
import re
import subprocess
import time

from rig import MIB, Cluster, finish

RECEIVER, rng, data = 2, random.Random(1), os.urandom(16 * MIB)
ranges = [(rng.randrange(MIB), int(2 ** rng.uniform(12, 23.9))) for _ in range(200)]

with Cluster(3) as c:
    memory = c.dir + "/c"
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "none", memory], check=True)
    try:
        c.boot(lambda _, text: re.sub(r"(?m)^gbps = .*", "gbps = 25.0", text))
        path = c.file("source", data)
        flows = [
            {
                "from": n % 2,
                "to": RECEIVER,
                "extents": [{"path": path, "offset": offset, "length": length}],
            }
            for n, (offset, length) in enumerate(ranges)
        ]
        url = c.submit(0, {"flows": flows})[0]
        for _ in range(3):
            while (
                c.call(RECEIVER, "GET", "/v1/host")[1]["counters"]["bytes_received"]
                < 40 * MIB
                and c.outcome(0, url, 0) == "running"
            ):
                time.sleep(0.002)
            c.kill(RECEIVER)
            c.start(RECEIVER)
        end = c.outcome(0, url, 60)
        os.unlink(path)
        c.kill(RECEIVER)
        c.start(RECEIVER)
        wrong = [
            n
            for n, (offset, length) in enumerate(ranges)
            if c.call(RECEIVER, "GET", f"{url}/flows/0/{n}")[1]
            != data[offset : offset + length]
        ]
    finally:
        subprocess.run(["umount", "--lazy", memory], check=True)
finish(end == "complete" and not wrong, f"it ended {end}, with wrong flows {wrong}")
