#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md, Remove a disk: "That directory may be new or one that was used before, and the move may come after a start on it."

No fault. A lone host that has used disk a is started on an empty b, whose files are then moved to an empty c. It must start on a and c,
and read both flows. `--control` has a start on c alone first.
"""

import sys

from rig import Cluster, finish

with Cluster(1) as c:
    c.boot(lambda _, text: text.replace('dir = "data"', 'dir = "a"'))
    saved = [c.save(0, 0, 100_000)]
    c.stop(0), c.let_found(), c.start_on("b")
    saved.append(c.save(0, 0, 100_000))
    c.stop(0), c.move("b", "c")
    if "--control" in sys.argv:
        c.start_on("c"), c.stop(0)
    c.start_on("a", "c")
    got = [c.check(0, *flow) for flow in saved]
finish(got == ["ok", "ok"], f"the flows give {got}")
