#!/usr/bin/env python3
"""`tagflow submit` resolves the links in a relative path itself, so a coflow completes with another file.

Relative paths start from the manifest's directory, and `path` gives exactly the
bytes described, on the sender.

Trigger: the manifest names `current/part.bin`, where `current` is a link inside the root.
  (a) On the caller's machine it leads to v1, and on the sender's (a mount namespace; needs root) to v2.
  (b) The source is `late`, and the link is swapped from v1 to v2 before the file appears in it.

--control gives the same names as absolute paths.
"""

import ctypes
import json
import os
import subprocess
import sys

from rig import BINARY, Cluster, finish

control = "--control" in sys.argv
with Cluster(3) as cluster:
    own = cluster.dir + "/senders-disk"
    for root, version in [(cluster.root, "v1"), (own, "v2")]:
        for name in ["v1", "v2"]:
            os.makedirs(f"{root}/{name}")
            with open(f"{root}/{name}/part.bin", "w") as out:
                out.write(f"the rows of {name}")
        os.symlink(version, root + "/current")
    cluster.boot()

    def with_own_disk():
        if ctypes.CDLL(None).unshare(0x20000):
            raise OSError("no mount namespace")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["mount", "--bind", own, cluster.root], check=True)

    cluster.kill(1)
    cluster.start(1, preexec_fn=with_own_disk)

    def submit(name, **flow):
        path = ("" if not control else cluster.root + "/") + "current/" + name
        manifest = cluster.file(
            "manifest.json",
            json.dumps({"flows": [{"to": 0, "path": path, **flow}]}).encode(),
        )
        command = [
            BINARY,
            "submit",
            manifest,
            "--socket",
            cluster.home(0) + "/api.sock",
        ]
        return "/v1/coflows/" + subprocess.check_output(command, text=True).strip()

    url = submit("part.bin", **{"from": 1})
    verdict, got = (
        cluster.outcome(0, url, 10),
        cluster.call(0, "GET", url + "/flows/0/0")[1],
    )

    url = submit("late.bin", **{"from": 2, "late": True})
    cluster.file("v2/late.bin", b"late")
    os.symlink("v2", cluster.root + "/next")
    os.rename(cluster.root + "/next", cluster.root + "/current")
    late = cluster.outcome(0, url, 3)

finish(
    (verdict, got, late) == ("complete", b"the rows of v2", "complete"),
    f"the sender's current/part.bin has v2, and the coflow is {verdict} with {got}; the late one is {late}",
)
