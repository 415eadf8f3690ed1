#!/usr/bin/env python3
# Mechanism: the store's files
"""storage.md, Remove a disk: "Stop the daemon cleanly, move its `segment-*` files to another directory of the list, run `sync`, and take it off the list."

A lone host has complete coflows. Another program fills its disk, and clients go on submitting until the journal has outgrown its files. The operator
moves the host to a larger disk by the steps above. The coflows must still be complete and readable. With `--read-only` the disk turns read-only instead, after an
error. `--control` has neither fault. Needs root, for a loop device.
"""

import collections
import glob
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from rig import MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def shell(line):
    subprocess.run(line, shell=True, capture_output=True, check=False)


def use(text, path):
    return re.sub(r"(?m)^dir = .*$", 'dir = "%s"' % path, text).replace(
        "call_timeout_ms = 20000", "call_timeout_ms = 3000"
    )


with Cluster(1) as c:
    disk, new = c.dir + "/disk", c.dir + "/new"
    os.mkdir(disk), os.mkdir(new)
    shell(
        f"truncate -s 64M {disk}.img && mkfs.ext4 -q -b 4096 -m 0 {disk}.img && mount -o loop,errors=remount-ro {disk}.img {disk}"
    )
    assert os.path.ismount(disk)
    try:
        c.boot(lambda host, text: use(text, disk + "/d"))
        saved = {}
        for n in range(10):
            data = os.urandom(MIB)
            manifest = {"flows": [{"from": 0, "to": 0, "path": c.file(str(n), data)}]}
            url = c.submit(0, manifest)[0]
            assert c.outcome(0, url, 20) == "complete"
            saved[url] = data
        time.sleep(2)
        if "--read-only" in sys.argv:
            shell(f"mount -o remount,abort {disk}")
        elif "--control" not in sys.argv:
            shell(
                f"dd if=/dev/zero of={disk}/other bs=64K; sync -f {disk}; dd if=/dev/zero of={disk}/more bs=4K"
            )
        answers = collections.Counter()
        while sum(answers.values()) < 3000 and not answers["unavailable"]:
            url, status, body = c.submit(0, manifest)
            answers[body.get("code", "admitted")] += 1
            c.call(
                0, "DELETE", url
            )  # guarantees.md: "release an ID that you give up on".
        print("submissions:", dict(answers))
        print(
            "reads before the move:",
            sum(
                c.call(0, "GET", url + "/flows/0/0")[1] == it
                for url, it in saved.items()
            ),
        )
        c.daemons[0].terminate()
        print(
            "the stop exits with",
            c.daemons.pop(0).wait(30),
            "and logs:",
            open(c.home(0) + "/log").read().splitlines()[-1:],
        )
        for path in glob.glob(disk + "/d/segment-*"):
            shutil.copy(path, new)
        shell("sync -f " + new)
        path = Path(c.home(0) + "/tagflow.toml")
        path.write_text(use(path.read_text(), new))
        c.start(0)
        states = collections.Counter(c.outcome(0, url, 0) for url in saved)
        right = sum(
            c.call(0, "GET", url + "/flows/0/0")[1] == it for url, it in saved.items()
        )
    finally:
        list(map(c.kill, list(c.daemons)))
        shell("umount -l " + disk)
finish(
    set(states) == {"complete"} and right == 10,
    "after the move, ten complete coflows answer %s, and %d can be read"
    % (dict(states), right),
)
