#!/usr/bin/env python3
"""A flow that is declined must cost the others nothing. A source has a flow
for host 1, which outgrows the quota, and one for host 2, which keeps its bytes. Both lose their disks. Host 2 must serve its flow
while host 1 is read twice a second (not with `--quiet`)."""

import os
import re
import shutil
import struct
import sys
import threading
import time

import rig
from rig import MIB

GOOD, done, answers = os.urandom(MIB) * 120, threading.Event(), []


def write(tail):
    index = struct.pack(">3Q", 0, len(GOOD), len(GOOD) + tail)
    os.truncate(path := c.file("data", GOOD), len(GOOD) + tail)
    return {"host": 0, "path": path, "index": c.file("index", index)}


def lose_disk(host):
    c.kill(host)
    shutil.rmtree(c.home(host) + "/data")
    c.start(host)


def poll():
    while not done.wait(0.5):
        answers.append(c.call(1, "GET", url + "/flows/0/1", timeout=5)[1]["code"])


def edit(host, text):
    text, found = re.subn(r"(?m)^(\w*gbps) = .*", r"\1 = 0.2", text)
    assert found, text
    quota = "[limits]\ntenant_bytes = %d" % (2 * MIB)
    return text.replace("[limits]", quota) if host == 1 else text


with rig.Cluster(6) as c:
    c.boot(edit)
    shuffle = {"senders": [write(1000)], "receivers": [{"host": 2}, {"host": 1}]}
    url = c.submit(3, {"shuffles": [shuffle]})[0]
    assert c.outcome(3, url, 30) == "complete"
    write(4 * MIB)
    lose_disk(1)
    if "--quiet" not in sys.argv:
        threading.Thread(target=poll, daemon=True).start()
    lose_disk(2)
    began = time.time()
    while (body := c.call(2, "GET", url + "/flows/0/0", timeout=5)[1]) != GOOD:
        if time.time() > began + 25:
            break
        time.sleep(0.2)
    took = time.time() - began
    done.set()
    answer = (
        "ok"
        if body == GOOD
        else body["code"]
        if isinstance(body, dict)
        else "wrong bytes"
    )
rig.finish(
    answer == "ok",
    "host 2 gave %s after %.1f s; host 1 gave %s" % (answer, took, set(answers)),
)
