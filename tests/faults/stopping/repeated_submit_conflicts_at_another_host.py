#!/usr/bin/env python3
"""`tagflow submit` with `--id` is safe to repeat. At the same host or another.

Hosts have addresses of their own, as on real machines (in a network namespace, so it needs root). A script submits at host 0,
and adds a batch to a second coflow. Host 0 dies, so the script repeats both commands, word for word, at host 1.
`--control` repeats them at host 0 after a restart."""

import os
import subprocess
import sys

from rig import BINARY, Cluster, finish

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Cluster(6) as c:
    with open(c.dir + "/addresses", "w") as out:
        for host in range(6):
            subprocess.run(
                ["ip", "address", "add", "10.9.0.%d/32" % (host + 1), "dev", "lo"],
                check=True,
            )
            out.write("10.9.0.%d\n" % (host + 1))
    c.init()
    for host in range(6):
        path = c.home(host) + "/tagflow.toml"
        text = open(path).read().replace("realtime = true", "realtime = false")
        open(path, "w").write(text)
        c.start(host)

    def tagflow(host, *words):
        done = subprocess.run(
            [BINARY, *words, "--socket", c.home(host) + "/api.sock"],
            capture_output=True,
            text=True,
            check=False,
        )
        return done.returncode, (done.stderr or done.stdout).strip()

    flows = [
        "--flow",
        "0:2:" + c.file("a", b"a" * 1000),
        "--flow",
        "1:2:" + c.file("b", b"b" * 1000),
    ]
    whole, batched = tagflow(0, "new-id")[1], tagflow(0, "submit", "--open")[1]
    commands = [["submit", "--id", whole, *flows], ["add", batched, "0", *flows]]
    assert all(tagflow(0, *words)[0] == 0 for words in commands)
    c.kill(0)
    host = 1
    if "--control" in sys.argv:
        c.start(host := 0)
    again = [tagflow(host, *words) for words in commands]
finish(
    all(code == 0 for code, _ in again),
    "the repeats at host %d gave %s" % (host, again),
)
