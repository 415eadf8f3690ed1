#!/usr/bin/env python3
# Expected to fail
"""A late source that could hide a writer, and is in place for its call, should need no `ready`. No fault.

The root is on ramfs, which grants no leases. The file takes 2 s to open, as the last of tens of thousands would. Its sender cannot
tell that it was there for the call, so it waits for a `ready`, and fails with `source_changed` after the host timeout.
With --control `ready` is called. It needs root.
"""

from pool import limits
from rig import Cluster, delay_openings, finish
from rigs.absence import SENDER, Call, one_flow
from rigs.field import own_mounts, run
from rigs.mishaps import CONTROL

own_mounts()
with Cluster(4) as c:
    run("mount", "-t", "ramfs", "none", c.root)
    c.boot(limits(host_timeout_ms=6000))
    delay_openings([path := c.file("part", b"part")], 2)
    call = Call(c, one_flow(path, late=True))
    assert call.future.result()[0] == 200
    if CONTROL:
        assert c.call(SENDER, "POST", call.url + "/ready")[0] == 204
    end = call.end(b"part")
    run("umount", "--lazy", c.root)
assert end in ("ok", "source_changed"), end
finish(end == "ok", f"the coflow ends {end}")
