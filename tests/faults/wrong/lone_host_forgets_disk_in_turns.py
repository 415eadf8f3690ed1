#!/usr/bin/env python3
"""A disk "that was only missing loses nothing, even if the disks took turns".

A cluster of one host has two disks. It runs with only the first, and then with only the second, and completes a coflow each
time. With both back, each coflow must be complete and readable. `--control` has both disks all the time.
Needs root, for tmpfs.
"""

import os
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


def run(*command):
    subprocess.run(command, check=True)


run("ip", "link", "set", "lo", "up")
DATA = os.urandom(100_000)
with Cluster(1) as c:
    disks, urls = [c.dir + "/a", c.dir + "/b"], []
    try:
        for disk in disks:
            os.mkdir(disk)
            os.mkdir(disk + ".device")
            run("mount", "-t", "tmpfs", "disk", disk + ".device")
            run("mount", "--bind", disk + ".device", disk)
        c.boot(
            lambda host, text: text.replace(
                'dir = "data"', 'dir = ["%s/d", "%s/d"]' % tuple(disks)
            )
        )
        source = c.file("a", DATA)
        for disk in disks:
            time.sleep(2)
            c.restart_with(disks, disks if "--control" in sys.argv else [disk])
            urls.append("/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"])
            flows = [{"from": 0, "to": 0, "path": source}]
            c.call(0, "PUT", urls[-1], {"flows": flows})
            assert c.outcome(0, urls[-1], 20) == "complete"
        time.sleep(2)
        c.restart_with(disks, disks)
        time.sleep(5)
        answers = [
            (c.outcome(0, url, 5), c.call(0, "GET", url + "/flows/0/0")[1] == DATA)
            for url in urls
        ]
    finally:
        subprocess.run(
            ["umount", "--lazy", *disks, *[disk + ".device" for disk in disks]],
            check=False,
        )
finish(
    answers == [("complete", True)] * 2,
    "the two complete coflows answer, and can be read: %s" % answers,
)
