#!/usr/bin/env python3
"""A verdict is kept for `retention_ms` after its release, and "then the ID answers `expired`". configuration.md sizes
`max_records` by that: six hosts admit max_records / retention coflows a second.

Clients run at a third of that rate, and release every coflow. Once in each retention time (here 8 s), one host of six
restarts, each in turn. A keeper that starts gets its peers' released records, those that it has itself expired too, and
holds them all for a whole new retention time. So the records pass from host to host and never expire, and soon every new
coflow in the cluster is refused with `overloaded`.

With --control no host restarts."""

import sys
import time

from rig import Cluster, finish

RETENTION_S, RECORDS, SECONDS = 8, 240, 50
with Cluster(6) as c:
    c.boot(
        lambda host, text: text.replace(
            "retention_ms = 3600000", "retention_ms = %d" % (RETENTION_S * 1000)
        ).replace("max_records = 4000000", "max_records = %d" % RECORDS)
    )
    manifest = {"flows": [{"from": 1, "to": 2, "path": c.file("a", b"x")}]}
    began, restarts, refused, urls = time.time(), 0, 0, []
    while time.time() < began + SECONDS:
        if "--control" not in sys.argv and time.time() > began + (restarts + 1) * (
            RETENTION_S - 1
        ):
            c.kill(restarts % c.count)
            c.start(restarts % c.count)
            restarts += 1
        url, status, body = c.submit(len(urls) % c.count, manifest)
        urls.append(url)
        refused += body.get("code") == "overloaded"
        if status == 200:
            c.call(0, "DELETE", url)
        time.sleep(3 * RETENTION_S / RECORDS)
    kept = [
        c.call(host, "GET", "/v1/host")[1]["kept_coflows"] for host in range(c.count)
    ]
    first = {
        c.call(host, "GET", urls[0])[1].get("code", "its verdict")
        for host in range(c.count)
    }
finish(
    refused == 0,
    "%d of %d submissions were refused; hosts keep %s records, and the first ID answers %s"
    % (refused, len(urls), kept, sorted(first)),
)
