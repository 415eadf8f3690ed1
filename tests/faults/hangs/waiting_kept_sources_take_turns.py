#!/usr/bin/env python3
"""More late sources than `max_calls` wait, each for another flow that is not saved yet.

Expected: their host goes on answering, a source whose flow is saved is sent meanwhile, and all are in the end.
"""

import os
import time

from rig import Cluster, finish

with Cluster(3) as c:
    c.boot(lambda _, text: text.replace("max_calls = 100000", "max_calls = 40"))
    late = {"from": 0, "to": 0, "path": c.root + "/late", "late": True}
    unsaved = c.submit(1, {"flows": [late] * 50})[0]
    saved = c.save(1, 0, 1000)[0]

    def send(url, count):
        paths = [f"tagflow:flow/{url.rsplit('/', 1)[1]}/0/{n}" for n in range(count)]
        flows = [{"from": 0, "to": 1, "path": it, "late": True} for it in paths]
        return c.submit(1, {"flows": flows})[0]

    waiting = send(unsaved, 50)
    time.sleep(1)
    got = [c.outcome(0, saved, 0), c.outcome(1, send(saved, 1), 50)]
    os.rename(c.file("draft", b"hello"), late["path"])
    got.append(c.outcome(1, waiting, 50))
finish(got == ["complete"] * 3, f"a status and the two coflows gave {got}")
