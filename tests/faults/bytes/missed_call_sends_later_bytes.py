#!/usr/bin/env python3
"""docs/sources.md: a coflow completes only with the bytes of its call.

A sender is paused or down while submissions and batches name its files. Straight after each answer, the file is left
half-written by a writer that dies, or an older file is renamed over it, or it is left alone. In the last round every
other host restarts too. Only the files that were left alone may complete, and they must.
"""

import os
import signal

from rig import Cluster, finish, new_id

OLD, NEW = os.urandom(100_000), os.urandom(100_000)


def half_written(path):
    with open(path, "r+b") as file:
        file.write(NEW[:50_000])


def replaced(path):
    os.rename(path + ".other", path)


def left_alone(_path):
    pass


def name(change, is_batch):
    c.file((file := new_id()) + ".other", NEW)
    body = {"flows": [{"from": 0, "to": 1, "path": (path := c.file(file, OLD))}]}
    url, status, answer = c.submit(1, {"open": True} if is_batch else body)
    if is_batch:
        # A batch's file is newer than its coflow.
        c.file(file, OLD)
        status, answer = c.call(1, "PUT", url + "/batches/0", body)
    change(path)
    assert status == 200, answer
    c.call(1, "POST", url + "/seal")
    return url


wrong = []
with Cluster(6) as c:
    c.boot()
    for fault in "paused", "down", "all restart":
        c.save(0, 1, 1)
        c.daemons[0].send_signal(signal.SIGSTOP) if fault == "paused" else c.kill(0)
        changes = half_written, replaced, left_alone
        urls = {name(it, is_batch): it for it in changes for is_batch in (False, True)}
        for host in range(1, 6) if fault == "all restart" else ():
            c.stop(host)
            c.start(host)
        c.daemons[0].send_signal(signal.SIGCONT) if fault == "paused" else c.start(0)
        for url, change in urls.items():
            end = c.outcome(1, url, 30)
            if end != ("complete" if change is left_alone else "source_changed"):
                wrong.append(f"{fault}, {change.__name__}: {end}")
finish(not wrong, "; ".join(wrong) or "only the files that were left alone complete")
