#!/usr/bin/env python3
"""The bytes decide: a source fails its coflow only if its bytes change.

A flow is the first 200 MiB of a closed log, as one extent with a length. During the transfer another program adds a line every 10 ms, as `echo >>` does,
closing the file each time. The flow's bytes never change, so the coflow must complete. The host timeout is 6 s. `--control` opens and touches the file as often,
and adds nothing."""

import os
import sys
import threading
import time

from rig import MIB, Cluster, finish

DATA = os.urandom(200 * MIB)
done = threading.Event()


def write():
    while not done.wait(0.01):
        with open(path, "ab") as log:
            os.utime(path) if "--control" in sys.argv else log.write(b"line\n")


with Cluster(3) as c:
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = 6000"
        )
    )
    path = c.file("log", DATA)
    time.sleep(1)
    extents = [{"path": path, "offset": 0, "length": len(DATA)}]
    url = c.submit(0, {"flows": [{"from": 0, "to": 1, "extents": extents}]})[0]
    (writer := threading.Thread(target=write)).start()
    status = c.call(0, "GET", url + "?wait_ms=40000")[1]
    done.set()
    writer.join()
    good = (
        status.get("state") == "complete"
        and c.call(1, "GET", url + "/flows/0/0")[1] == DATA
    )
finish(good, "the coflow is %s %s" % (status.get("state"), status.get("failure", "")))
