#!/usr/bin/env python3
"""storage.md: "Disks may leave and return in any order"; one that was only missing loses nothing.

Host 0 of three has two disks. Keys are replaced as operating.md says, by reloads. Later the host is shut down to swap its second disk for a new one,
and the first is mounted only after the daemon has started. It must be taken up, and the next start must work.
`--control` replaces no keys. Needs root, for tmpfs.
"""

import os
import subprocess
import sys
import time

from rig import BINARY, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def read():
    body = c.call(0, "GET", url + "/flows/0/0", timeout=20)[1]
    return "its bytes" if body == DATA else body["code"]


run("ip", "link", "set", "lo", "up")
DATA = os.urandom(100_000)
with Cluster(3) as c:
    a, b = c.dir + "/a", c.dir + "/b"
    try:
        run("mount", "--mkdir", "-t", "tmpfs", "disk", a + ".device")
        run("mount", "--mkdir", "--bind", a + ".device", a)
        run("mount", "--mkdir", "-t", "tmpfs", "disk", b)
        # The flow is saved before the second disk is added, so it is on the first.
        c.boot(lambda h, t: t if h else t.replace('dir = "data"', f'dir = ["{a}/d"]'))
        path = c.file("a", DATA)
        url = c.submit(1, {"flows": [{"from": 1, "to": 0, "path": path}]})[0]
        assert c.outcome(1, url, 10) == "complete" and read() == "its bytes"
        os.unlink(path)
        c.kill(0)
        config = c.home(0) + "/tagflow.toml"
        text = open(config).read().replace(f'"{a}/d"', f'"{a}/d", "{b}/d"')
        open(config, "w").write(text)
        os.mkdir(c.dir + "/state")
        os.environ["STATE_DIRECTORY"] = c.dir + "/state"
        c.start(0)
        for step in () if "--control" in sys.argv else ("add", "switch", "finish"):
            run(BINARY, "rekey", step, "--dir", c.dir + "/c")
            for host in range(3):
                run(BINARY, "reload", "--socket", c.home(host) + "/api.sock")
        time.sleep(2)
        c.kill(0)
        run("umount", a, b)
        run("mount", "-t", "tmpfs", "new", b)
        c.start(0)
        run("mount", "--bind", a + ".device", a)
        time.sleep(4)
        back = read()
        c.kill(0)
        c.start(0)
        starts = c.daemons[0].poll() is None
        after = read() if starts else open(c.home(0) + "/log").readlines()[-1].strip()
    finally:
        subprocess.run(
            ["umount", "--lazy", "--quiet", a, b, a + ".device"], check=False
        )
finish(
    back == after == "its bytes",
    "with its own disk back a read gives %s, and after a restart: %s" % (back, after),
)
