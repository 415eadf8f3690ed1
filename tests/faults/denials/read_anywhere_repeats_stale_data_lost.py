#!/usr/bin/env python3
"""A read gives `data_lost` only "until the source is put right" (docs/sources.md), also with `anywhere=true`.

A receiver loses its disk while the flow's source has other bytes, so a read on another host rightly gives `data_lost`. Then the source is
put right. Reads with `anywhere=true` should succeed. They give `data_lost` for the 40 s that are tried, and until somebody reads on the
receiver itself. With `--control`, that local read comes first.
"""

import os
import shutil
import sys
import time

from rig import Cluster, finish


def read_anywhere():
    body = c.call(2, "GET", url + "/flows/0/0?anywhere=true", timeout=30)[1]
    return "ok" if body == data else body["code"]


with Cluster(4) as c:
    c.boot()
    data = os.urandom(300_000)
    url = c.submit(
        1, {"flows": [{"from": 1, "to": 0, "path": c.file("source", data)}]}
    )[0]
    assert c.outcome(1, url, 30) == "complete"
    c.file("source", data[::-1])
    c.kill(0)
    shutil.rmtree(c.home(0) + "/data")
    c.start(0)
    assert read_anywhere() == "data_lost"
    c.file("source", data)
    time.sleep(1)
    if "--control" in sys.argv:
        assert c.check(0, url, data) == "ok"
    answers, end = [], time.time() + 40
    while "ok" not in answers and time.time() < end:
        answers.append(read_anywhere())
        time.sleep(2)
    local = c.check(0, url, data)
finish(
    "data_lost" not in answers and "ok" in answers,
    "%d of %d reads anywhere give data_lost, and then a local one gives %s"
    % (answers.count("data_lost"), len(answers), local),
)
