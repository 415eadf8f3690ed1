#!/usr/bin/env python3
# Mechanism: the store's files
""" "removing [a directory] after moving its `segment-*` files to another keeps all data".

Every host has two directories. A coflow completes, the daemons are stopped cleanly with SIGTERM, and the first directory
is removed just as docs/storage.md says. The coflow must still be complete, and its flow readable. There is no fault.
The stop must come within a second of the verdict, so there are up to 5 tries. `--control` lets the cluster idle for 3 s before the stop.
`--hosts N` sets the cluster's size. Needs root: the disks are on tmpfs, since a sync of over 3 ms hides the fault.
"""

import contextlib
import glob
import os
import shutil
import subprocess
import sys
import time

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
HOSTS = int(sys.argv[sys.argv.index("--hosts") + 1]) if "--hosts" in sys.argv else 4
DATA, RECEIVER = os.urandom(300_000), HOSTS - 1


def journaled(directory, text):
    return any(
        text.encode() in open(path, "rb").read()
        for path in glob.glob(directory + "/segment-journal-*")
    )


@contextlib.contextmanager
def quick_disks(path):
    os.mkdir(path)
    subprocess.run(["mount", "-t", "tmpfs", "disk", path], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", path], check=False)


def attempt():
    with Cluster(HOSTS) as c, quick_disks(c.dir + "/c"):
        c.boot(lambda host, text: text.replace('dir = "data"', 'dir = ["a", "b"]'))
        time.sleep(3)
        source = c.file("source", DATA)
        url, _, _ = c.submit(
            0, {"flows": [{"from": 0, "to": RECEIVER, "path": source}]}
        )
        assert c.outcome(0, url, 20) == "complete"
        assert c.call(RECEIVER, "GET", url + "/flows/0/0")[1] == DATA
        if "--control" in sys.argv:
            time.sleep(3)
        for daemon in c.daemons.values():
            daemon.terminate()
        assert [daemon.wait() for daemon in c.daemons.values()] == [0] * HOSTS
        os.remove(source)
        for host in range(HOSTS):
            home = c.home(host)
            # The first directory goes, unless only the second has had the last records.
            old, new = (
                "ba"
                if journaled(home + "/b", source) and not journaled(home + "/a", source)
                else "ab"
            )
            for path in glob.glob("%s/%s/segment-*" % (home, old)):
                shutil.move(path, "%s/%s" % (home, new))
            text = (
                open(home + "/tagflow.toml")
                .read()
                .replace('["a", "b"]', '["%s"]' % new)
            )
            with open(home + "/tagflow.toml", "w") as out:
                out.write(text)
        for host in range(HOSTS):
            c.start(host)
        time.sleep(6)
        verdict, (status, data) = (
            c.outcome(0, url, 5),
            c.call(RECEIVER, "GET", url + "/flows/0/0", timeout=25),
        )
        kept = any(
            DATA[:2000] in open(path, "rb").read()
            for path in glob.glob(c.home(RECEIVER) + "/?/segment-[0-9]*")
        )
    return (
        verdict == "complete" and data == DATA,
        "a complete coflow now answers %s, a read gets %s, and its bytes are %s the disk"
        % (
            verdict,
            status if status == 200 else data["code"],
            "on" if kept else "gone from",
        ),
    )


for _ in range(5):
    good, line = attempt()
    if not good:
        break
finish(good, line)
