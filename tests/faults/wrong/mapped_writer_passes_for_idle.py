#!/usr/bin/env python3
"""A flow is one whole version of its source. docs/sources.md: a restarted sender waits for a file's writer, unless the file "has not changed for `limits.host_timeout_ms`".

A closed file on tmpfs is submitted while its receiver is down. A program then updates it through a memory map, reading each half before it stores it, with 2 s between the
halves. The sender restarts meanwhile, and the receiver returns. The host timeout is 8 s, and the file was written 9 s before. The coflow must fail, or
give one version. With `--control` the program uses `write`. `--default` keeps the timeout of 60 s."""

import mmap
import os
import sys
import tempfile
import time

from rig import MIB, Cluster, finish

tempfile.tempdir = "/dev/shm"
TIMEOUT = 60 if "--default" in sys.argv else 8
OLD, NEW = b"a" * 2 * MIB, b"B" * 2 * MIB


def update(start):
    if "--control" in sys.argv:
        os.pwrite(file.fileno(), NEW[:MIB], start)
    else:
        view[start : start + MIB] = view[start : start + MIB].replace(b"a", b"B")


with Cluster(6) as c:
    path = c.file("a", OLD)
    c.boot(
        lambda _, text: text.replace(
            "host_timeout_ms = 60000", "host_timeout_ms = %d000" % TIMEOUT
        )
    )
    time.sleep(TIMEOUT + 1)
    coflow = "/v1/coflows/" + c.call(2, "POST", "/v1/ids")[1]["id"]
    c.kill(1)
    status, body = c.call(
        2, "PUT", coflow, {"flows": [{"from": 0, "to": 1, "path": path}]}
    )
    assert status == 200, body
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
        update(0)
        began = time.time()
        c.kill(0)
        c.start(0)
        c.start(1)
        time.sleep(max(0, began + 2 - time.time()))
        update(MIB)
        took = time.time() - began
    end = c.outcome(2, coflow, 30)
    data = c.call(1, "GET", coflow + "/flows/0/0")[1] if end == "complete" else b""
finish(
    end == "source_changed" or data in (OLD, NEW),
    "the rewrite took %.1f s; the coflow is %s, with %d old bytes and %d new"
    % (took, end, data.count(b"a"), data.count(b"B")),
)
