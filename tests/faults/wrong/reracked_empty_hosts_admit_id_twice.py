#!/usr/bin/env python3
# Mechanism: fault switches
"""More keepers losing state "costs time only, while any keeper of the coflow remembers it, up or down", whatever the clocks say.

The racks of nine hosts make host 8 a keeper of every ID. Coflows complete under a client's own IDs. All hosts stop, the racks' names
are taken off the list, and all but host 8 start with empty disks and with clocks that have gone back. No ID may be admitted again.
With --control the clocks stay right."""

import collections
import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BINARY, Cluster, finish

COFLOWS, RACKS = 60, "aaaaabbcc"
with Cluster(9) as c, ThreadPoolExecutor(COFLOWS) as pool:
    script = '#!/bin/sh\nexec "%s" "$@" --fault-switches\n' % BINARY
    switched = c.file("../switched", script.encode())
    os.chmod(switched, 0o755)
    c.boot(label=lambda host: " rack=" + RACKS[host])
    manifest = {"flows": [{"from": 0, "to": 1, "path": c.file("a", b"first")}]}
    assert c.outcome(0, c.submit(0, manifest)[0], 20) == "complete"
    made = time.time()
    urls = list(pool.map(lambda _: c.submit(0, manifest)[0], range(COFLOWS)))
    assert all(c.outcome(0, url, 20) == "complete" for url in urls)
    time.sleep(10)
    for host in range(9):
        c.kill(host)

    addresses = re.sub(" rack=.", "", open(c.dir + "/addresses").read())
    open(c.dir + "/addresses", "w").write(addresses)
    init = [BINARY, "init", c.dir + "/addresses", "--dir", c.dir + "/c", "--in-place"]
    subprocess.run([*init, "--root", c.root], check=True, capture_output=True)
    offset_ms = 0 if "--control" in sys.argv else int((made - 1 - time.time()) * 1000)
    for host in range(8):
        home = c.home(host)
        shutil.rmtree(home + "/data")
        os.makedirs(home + "/data/faults")
        open(home + "/data/faults/clock-offset", "w").write(str(offset_ms))
        text = open(home + "/tagflow.toml").read()
        text = text.replace("call_timeout_ms = 20000", "call_timeout_ms = 5000")
        open(home + "/tagflow.toml", "w").write(text)
    list(pool.map(lambda host: c.start(host, executable=switched), range(8)))
    time.sleep(2)

    def submit_again(url):
        status, body = c.call(0, "PUT", url, {"open": True})
        return "admitted again" if status == 200 else body["code"]

    answers = collections.Counter(pool.map(submit_again, urls))
finish(
    set(answers) <= {"conflict", "unavailable"},
    "the IDs of complete coflows are submitted again, and get %s" % dict(answers),
)
