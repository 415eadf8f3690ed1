#!/usr/bin/env python3
"""A flow that may be on an unmounted disk gives `unavailable`, and not `data_lost`, on other hosts too (docs/storage.md, "Reading").

Host 0 holds a complete coflow's flow whose source is gone, and a kept flow. It restarts with their disk unmounted. Its own readers get
`unavailable`. But a read with `anywhere=true` on host 2 gets 410 `data_lost`, and a submission in which host 2 sends the kept flow is
refused with `source_missing`. Once the disk is mounted, the same calls succeed. With `--control` it stays mounted. It needs root.
"""

import time

from rig import Cluster, finish
from rigs.late_disk import LateDisk
from streams import Stream


def probe():
    body = c.call(2, "GET", url + "/flows/0/0?anywhere=true", timeout=15)[1]
    read = "ok" if body == data else body["code"]
    sent, status, body = c.submit(1, {"flows": [{"from": 2, "to": 3, "path": kept}]})
    return (
        c.check(0, url, data),
        read,
        c.outcome(1, sent, 5) if status == 200 else body["code"],
    )


with Cluster(4) as c:
    disk = LateDisk(c)
    url, data = c.save(1, 0, 300_000)
    kept = Stream(c, 0).call("PUT", "/batches/0/bytes", data)["paths"][0]
    disk.restart()
    away = probe()
    disk.come_back()
    time.sleep(5)
    back = probe()
    disk.image.detach()
finish(
    not {"data_lost", "source_missing"} & set(away)
    and back == ("ok", "ok", "complete"),
    "a local read, a read anywhere and a sending give %s, and later %s" % (away, back),
)
