#!/usr/bin/env python3
"""After `ready`, a receiver's reroute fails the coflow with `host_lost`, though the old receiver is up and has the flow.

Promise (copies.md): a host that has left is not needed, since "a live holder has read back each flow that this host sent".

Steps: host 3 sends a late source of an open coflow to host 4, and the producer calls `ready`. Once that is saved, host 3
runs `tagflow leave`, which succeeds. The owner reroutes receiver 4 to host 5, and seals. No fault.

Expected: `complete`, with host 5 fed by host 4. Came: `host_lost`.

With --control there is no `ready`, and the daemon finds the file by itself. With --kill host 3 dies instead.
"""

import os
import subprocess
import sys

from rig import BINARY, Cluster, finish

with Cluster(7) as c:
    c.boot(
        lambda _, it: it.replace("host_timeout_ms = 60000", "host_timeout_ms = 6000")
    )
    path = c.file("part.tmp", data := os.urandom(100_000))[:-4]
    url = c.submit(0, {"open": True})[0]
    flows = [{"from": 3, "to": 4, "path": path, "late": True}]
    assert c.call(0, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    os.rename(path + ".tmp", path)
    if "--control" not in sys.argv:
        assert c.call(3, "POST", url + "/ready")[0] == 204
    while not c.call(0, "GET", url + "/flows")[1]["receivers"][0]["saved"]:
        pass
    c.outcome(0, url, 2)
    if "--kill" not in sys.argv:
        leave = [BINARY, "leave", "--socket", c.home(3) + "/api.sock"]
        subprocess.run(leave, check=True, capture_output=True, timeout=30)
    c.kill(3)
    moves = {"receivers": [{"from": 4, "to": 5}]}
    assert c.call(0, "PUT", url + "/reroutes/0", moves)[0] == 200
    c.call(0, "POST", url + "/seal")
    end, read = c.outcome(0, url, 20), c.check(5, url, data)
finish(
    (end, read) == ("complete", "ok"), f"the coflow is {end}, and a read gives {read}"
)
