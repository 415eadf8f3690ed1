#!/usr/bin/env python3
"""An exception from the application's own signal handler must reach the application.

`read`, `stream` and `read_many` take no timeout, so a task bounds one with `signal.alarm` and a handler that raises `TimeoutError`. The flow's
source is late and never comes. The read must end when the alarm rings, after 2 s. `--wait` calls `wait` instead.
`--control` has the handler raise `RuntimeError`.
"""

import signal
import sys
import threading
import time

from rig import Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client, TagflowError

KIND, LIMIT, rang = RuntimeError if "--control" in sys.argv else TimeoutError, 15, []


def ring(*_):
    rang.append(time.time())
    raise KIND("the task's time is up")


with Cluster(4) as c:
    c.boot()
    url, status, body = c.submit(
        2, {"flows": [{"from": 0, "to": 1, "path": c.root + "/never", "late": True}]}
    )
    assert status == 200, body
    # Only so that this script ends.
    rescue = threading.Timer(LIMIT, c.call, (2, "POST", url + "/cancel"))
    rescue.daemon = True
    rescue.start()
    client, coflow = Client(c.home(1) + "/api.sock", patience=3), url.split("/")[-1]
    signal.signal(signal.SIGALRM, ring)
    signal.alarm(2)
    try:
        client.wait(coflow) if "--wait" in sys.argv else client.read(coflow, 0)
    except (KIND, TagflowError) as error:
        raised, after = error, time.time() - rang[0]
finish(
    isinstance(raised, KIND) and after < 2,
    "the handler raised %s, and %.0f s later the call raised %s"
    % (KIND.__name__, after, type(raised).__name__),
)
