#!/usr/bin/env python3
"""A disk that was only away "loses nothing", and `data_lost` needs the copy to be gone.

A receiver has two disks. The first is frozen for 20 s (`fsfreeze`, as for a snapshot), and meanwhile a release makes the
store compact a segment. Then the disk is thawed, and is whole. Its flows, whose sources have been cleaned up, must be
readable again, and its room must count. `--control` releases after the thaw. Needs root and a loop device.
"""

import glob
import os
import subprocess
import sys
import time

from rig import Cluster, finish, new_id

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def add(url, number, data):
    """One small flow, saved before the next."""
    path = c.file("%s-%d" % (url[-12:], number), data)
    assert (
        c.call(
            0,
            "PUT",
            "%s/batches/%d" % (url, number),
            {"flows": [{"from": 0, "to": 1, "path": path}]},
        )[0]
        == 200
    )
    assert c.call(1, "GET", "%s/flows/%d/0" % (url, number))[1] == data


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    disk, control = c.dir + "/a", "--control" in sys.argv
    os.mkdir(disk)
    run("mkfs.ext4", "-q", "-b", "4096", disk + ".image", "200M")
    run("mount", "-o", "loop", disk + ".image", disk)
    try:
        c.boot(
            lambda host, text: (
                text.replace('dir = "data"', 'dir = ["%s/d"]' % disk)
                if host == 1
                else text
            )
        )
        kept, released = ["/v1/coflows/" + new_id() for _ in range(2)]
        flows = [os.urandom(3000) for _ in range(200)]
        for url in kept, released:
            assert c.call(0, "PUT", url, {"open": True})[0] == 200
        for number, data in enumerate(flows):
            add(kept, number, data)
            add(released, number, os.urandom(3000))
        for url in kept, released:
            assert (
                c.call(0, "POST", url + "/seal?wait_ms=10000")[1]["state"] == "complete"
            )
        for path in glob.glob(c.root + "/*"):
            os.remove(path)
        # The second disk is added only now, so that all these flows lie on the first.
        c.kill(1)
        text = open(c.home(1) + "/tagflow.toml").read().replace('/d"]', '/d", "b"]')
        with open(c.home(1) + "/tagflow.toml", "w") as out:
            out.write(text)
        c.start(1)
        time.sleep(7)
        if not control:
            c.call(0, "DELETE", released)
        run("fsfreeze", "--freeze", disk)
        time.sleep(20)
        run("fsfreeze", "--unfreeze", disk)
        c.call(0, "DELETE", released)
        time.sleep(20)
        answers = [
            c.call(1, "GET", "%s/flows/%d/0" % (kept, number), timeout=10)[1]
            for number in range(len(flows))
        ]
        host = c.call(1, "GET", "/v1/host")[1]
    finally:
        subprocess.run(
            ["fsfreeze", "--unfreeze", disk], capture_output=True, check=False
        )
        for number in list(c.daemons):
            c.kill(number)
        run("umount", disk)
wrong = [answer for answer, data in zip(answers, flows) if answer != data]
finish(
    not wrong,
    "20 s after the thaw, %d of %d flows cannot be read%s; the host says %s"
    % (
        len(wrong),
        len(flows),
        " (%s)" % wrong[0]["code"] if wrong else "",
        host["warnings"],
    ),
)
