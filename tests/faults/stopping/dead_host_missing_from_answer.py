#!/usr/bin/env python3
"""The answer to a submission or a batch that names a dead host lacks the trouble, and calls that host `transferring`.

With --control the admitting host has found the host silent before."""

import os
import sys
import time

import rig

control = "--control" in sys.argv
with rig.Cluster(8) as c:
    c.boot()
    path = c.file("a", os.urandom(1000))
    time.sleep(8)  # the links of the start are forgotten
    answers = []
    for dead, as_batch in ((6, False), (7, True)):
        manifest = {"flows": [{"from": dead, "to": 1, "path": path}]}
        c.kill(dead)
        if control:
            c.submit(0, manifest, rig.UNBOUND)
            time.sleep(3)
        url, status, body = c.submit(
            0, {"open": True} if as_batch else manifest, rig.UNBOUND
        )
        if as_batch:
            status, body = c.call(0, "PUT", url + "/batches/0" + rig.UNBOUND, manifest)
        assert status == 202, body
        answers.append({"host": dead, "kind": "silent"} in body.get("troubles", []))
        print(body.get("troubles"), body["holdups"])
    rig.finish(
        all(answers),
        "the dead host is in the troubles of the submission's answer: %s, and of the batch's: %s"
        % tuple(answers),
    )
