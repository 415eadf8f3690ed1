#!/usr/bin/env python3
"""In a healthy cluster, the read of a lost flow of a failed independent coflow answers `unavailable` for ever.

Promise (batches.md): a lost flow's "reads give the `cause`". api.md: `unavailable` means "repeat it", and
guarantees.md gives it only when "a call cannot reach enough keepers".

Steps: a batch's receiver is rerouted to host 2 before the batch is saved. It is then saved, and its source deleted.
Host 2 returns with an empty disk, so the batch is lost, and the seal fails the coflow. All six hosts run.

Expected: a read on host 2 gives `data_lost`. Came: each read waits for the call timeout, and says that too few keepers
answered, and to mend or remove hosts. With --control the batch goes to host 2 from the start.
"""

import os
import shutil
import sys
import time

from pool import Pool, limits
from rig import finish

control = "--control" in sys.argv
with Pool(6) as c:
    c.boot(limits(call_timeout_ms=4000))
    url, data = c.submit(0, {"open": True, "independent": True})[0], os.urandom(100_000)
    flow = {"from": 0, "to": 2 if control else 1, "path": c.root + "/a", "late": True}
    assert c.call(0, "PUT", url + "/batches/0", {"flows": [flow]})[0] == 200
    if not control:
        assert (
            c.call(
                0, "PUT", url + "/reroutes/1", {"receivers": [{"from": 1, "to": 2}]}
            )[0]
            == 200
        )
    os.rename(c.file("a.tmp", data), flow["path"])
    assert c.check(2, url, data) == "ok"
    os.unlink(flow["path"])
    c.kill(2)
    shutil.rmtree(c.home(2) + "/data")
    c.start(2)
    before = c.check(2, url, data)
    c.call(0, "POST", url + "/seal")
    assert c.outcome(0, url, 20) == "data_lost"
    time.sleep(8)
    reads = [c.call(2, "GET", url + "/flows/0/0")[1] for _ in range(4)]
    finish(
        reads[-1]["code"] != "unavailable",
        f"reads gave {before} before the verdict, and then {[it['code'] for it in reads]}: {reads[-1]['message']}",
    )
