#!/usr/bin/env python3
"""security.md: the `former` line "is useless once the list is out". A host that was replaced long ago is a host like any other.

Host 2 of three is replaced, and that ends. Later host 1 is down, and host 2 gets an empty disk. It must rejoin, as any other host would.
With --control its `former` line is deleted first. With --restart host 0 restarts meanwhile."""

import shutil
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

with Cluster(3) as c:
    c.boot()
    c.save(0, 2, 100)
    c.kill(2)
    subprocess.run(
        [BINARY, "init", c.dir + "/addresses", "--dir", c.dir + "/c", "--root", c.root]
        + ["--gbps", "1", "--in-place", "--replace", "2", "--old-machines-destroyed"],
        check=True,
        capture_output=True,
    )
    for host in (0, 1):
        assert c.call(host, "POST", "/v1/host/reload")[0] == 204
    shutil.rmtree(c.home(2) + "/data", ignore_errors=True)
    c.start(2)
    c.save(0, 2, 100)
    time.sleep(3)
    assert c.call(2, "GET", "/v1/host")[1]["handovers_left"] == 0

    c.kill(1)
    c.kill(2)
    shutil.rmtree(c.home(2) + "/data")
    if "--control" in sys.argv:
        subprocess.run("sed -i /^former/d %s/*.key" % c.home(2), shell=True, check=True)
    if "--restart" in sys.argv:
        c.kill(0)
        c.start(0)
    c.start(2)
    time.sleep(8)
    if not c.call(2, "GET", "/v1/host")[1]["peers_connected"]:
        finish(False, "host 2 makes no session")
    url = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
    c.call(0, "PUT", url, {"flows": [{"from": 0, "to": 2, "path": c.file("a", b"a")}]})
    end = c.outcome(0, url, 5)
    warnings = c.call(2, "GET", "/v1/host")[1].get("warnings")
finish(end == "complete", "a new coflow is %s. Host 2 warns %s" % (end, warnings))
