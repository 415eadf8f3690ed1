#!/usr/bin/env python3
"""A wrong clock "does no harm once put right: it locks out no new coflow", and any host takes an issued ID.

Host 0's wall clock (libfaketime, for that process alone) is three days fast for a moment, in which it issues one ID. The
clock is put right. The UUID generator never goes back, so the daemon dates every later ID three days ahead, and each
submission under one is refused with `bad_manifest`, until the daemon restarts or two days pass.

With --control the clock is as wrong for as long, and no ID is issued meanwhile."""

import glob
import os
import sys
import time

from rig import BINARY, Cluster, finish

TRIES = 12
library = (
    os.environ.get("FAKETIME_LIBRARY")
    or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
)
with Cluster(6) as c:

    def set_clock(offset):
        os.rename(c.file("../clock.new", offset.encode() + b"\n"), c.dir + "/clock")
        time.sleep(2.5)

    set_clock("+0")
    faked = c.file(
        "../faked",
        (
            '#!/bin/sh\nLD_PRELOAD="%s" FAKETIME_TIMESTAMP_FILE="%s/clock" FAKETIME_CACHE_DURATION=1 '
            'FAKETIME_DONT_FAKE_MONOTONIC=1 exec "%s" "$@"\n' % (library, c.dir, BINARY)
        ).encode(),
    )
    os.chmod(faked, 0o755)
    c.boot()
    c.kill(0)
    c.start(0, executable=faked)
    manifest = {"flows": [{"from": 1, "to": 2, "path": c.file("a", b"x")}]}

    def submit(host):
        new = c.call(0, "POST", "/v1/ids")[1]["id"]
        ahead_h = (int(new.replace("-", "")[:12], 16) / 1000 - time.time()) / 3600
        return c.call(host, "PUT", "/v1/coflows/%s?wait_ms=10000" % new, manifest)[
            1
        ], ahead_h

    time.sleep(1)
    assert submit(0)[0].get("state") == "complete"
    set_clock("+3d")
    if "--control" not in sys.argv:
        assert c.call(0, "POST", "/v1/ids")[0] == 200
    set_clock("+0")
    time.sleep(5)
    _, _, own = c.submit(0, manifest)
    assert abs(own["ticket"]["micros"] / 1e6 - time.time()) < 60, (
        "host 0's clock is not right again"
    )
    answers = [submit(n % c.count) for n in range(TRIES)]
refused = [body["code"] for body, _ in answers if "code" in body]
finish(
    not refused,
    "with every clock right again, host 0 dates new IDs %.0f h ahead, and %d of %d are refused %s"
    % (answers[-1][1], len(refused), TRIES, sorted(set(refused))),
)
