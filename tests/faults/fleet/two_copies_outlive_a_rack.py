#!/usr/bin/env python3
# Mechanism: the store's files
"""With two copies and no sources, a rack is destroyed just after the verdict. Every flow must still be read, the
status must show the risk, and the copies must be made again in two racks. Then a holder's disk is damaged, and
another's is emptied, and each must be mended from the other copy."""

import os
import shutil
import time

from holders import Stage, racked
from pool import until
from rig import finish

ALL = list(range(6))


def is_safe(lots):
    return all(len({it % 3 for it in hosts if it in c.daemons}) == 2 for hosts in lots)


def serving_holders(stage):
    """An unwanted copy is no longer listed, but stays until the others have been read back."""
    pairs = zip(stage.holders(), stage.readable(), strict=True)
    return [set(listed) & set(serving) for listed, serving in pairs]


with racked(6, 3) as c:
    stages = [Stage(c, ALL[n:] + ALL[:n], ALL, 2) for n in range(3)]
    steps = {"two racks": all(is_safe(it.readable()) for it in stages[:2])}
    stages.append(Stage(c, ALL, ALL, 2))
    c.kill(0)
    c.kill(3)
    steps["risk shown"] = bool(until(stages[1].at_risk, 10))
    steps["readable"] = all(all(it.readable()) for it in stages)
    until(lambda: all(is_safe(it.holders()) for it in stages), 30)
    steps["made again"] = all(is_safe(it.readable()) for it in stages)

    for path in c.segments("data", 1):
        with open(path, "r+b") as segment:
            for at in range(50_000, os.path.getsize(path), 1_000_000):
                segment.seek(at)
                segment.write(b"damage")
    c.kill(1)
    c.start(1)
    steps["damage mended"] = all(is_safe(it.readable()) for it in stages)

    c.start(0)
    c.start(3)
    c.kill(2)
    shutil.rmtree(c.home(2) + "/data")
    c.start(2)
    until(lambda: not c.call(2, "GET", "/v1/host")[1]["handovers_left"], 30)
    end = time.time() + 30
    until(lambda: all(len(lot) == 2 for it in stages for lot in it.holders()), 30)
    steps["disk refilled"] = all(is_safe(serving_holders(it)) for it in stages)
    steps["third copies gone"] = until(
        lambda: all(is_safe(it.readable()) for it in stages), end - time.time()
    )

    for stage in stages:
        c.call(1, "DELETE", stage.url)
    steps["released"] = until(
        lambda: not any(c.call(it, "GET", "/v1/host")[1]["live_coflows"] for it in ALL),
        20,
    )
finish(all(steps.values()), str(steps))
