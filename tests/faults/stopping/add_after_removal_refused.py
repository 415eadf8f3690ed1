#!/usr/bin/env python3
""" "Append them to `addresses` and run the same `tagflow init` again".

Trigger: the host with the highest number was removed earlier, as operating.md says. With --control it was another."""

import subprocess
import sys

from rig import BINARY, Cluster, finish

GONE = 2 if "--control" in sys.argv else 5
with Cluster(0) as c:

    def init(lines):
        open(c.dir + "/addresses", "w").write("\n".join(lines) + "\n")
        return subprocess.run(
            [
                BINARY,
                "init",
                c.dir + "/addresses",
                "--dir",
                c.dir + "/c",
                "--root",
                c.root,
            ],
            capture_output=True,
            text=True,
            check=False,
        )

    lines = ["127.0.0.%d" % (10 + host) for host in range(6)]
    assert init(lines).returncode == 0
    kept = [
        line for line in open(c.dir + "/c/hosts.txt") if line.split()[0] != str(GONE)
    ]
    open(c.dir + "/c/hosts.txt", "w").writelines(kept)
    lines[GONE : GONE + 2] = [
        "%d %s" % (GONE + 1, line) for line in lines[GONE + 1 : GONE + 2]
    ]
    added = init(lines + ["127.0.0.99"])
finish(
    added.returncode == 0,
    "init says: " + (added.stderr or added.stdout).replace(c.dir, "").splitlines()[0],
)
