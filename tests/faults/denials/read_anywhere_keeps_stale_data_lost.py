#!/usr/bin/env python3
"""After a source has been put right, a read with `anywhere` goes on giving `data_lost`.

Promise (sources.md, After the verdict): "a read gives `data_lost` until the source is put right". failures.md: "An
unchanged source is enough to repair a flow". copies.md: with `anywhere` "a read works on any host".

Steps: a coflow from host 0 to host 1 completes. Its source is rewritten, host 1 returns with an empty disk, and a read
rightly gives `data_lost`. The source then gets its first bytes back, and a client reads at host 3 for 80 s.

Expected: the flow is served. Came: `data_lost` throughout. One read at host 1 itself then repairs it at once.
With --control the client reads at host 1.
"""

import os
import shutil
import sys
import time

from pool import Pool, until
from rig import finish

at = 1 if "--control" in sys.argv else 3
with Pool(6) as c:
    c.boot()
    data = os.urandom(100_000)
    url = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": c.file("a", data)}]})[0]
    assert c.outcome(0, url, 20) == "complete"

    def read(host):
        body = c.call(host, "GET", url + "/flows/0/0?anywhere=true")[1]
        return "ok" if body == data else body["code"]

    c.file("a", data[::-1])
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    assert read(at) == "data_lost"
    c.file("a", data)
    start = time.time()
    good = until(lambda: read(at) == "ok", 80)
    finish(
        good,
        f"{time.time() - start:.0f} s after the source was put right, host {at} gave {read(at)}, and then the receiver {read(1)}",
    )
