#!/usr/bin/env python3
# Expected to fail
"""A call goes on waiting after a signal handler has raised `InterruptedError`, or a `TimeoutError` with an errno.

Promise (clients/python/README.md): "An exception from a signal handler also ends a call at once".

Steps: `wait` on an open coflow. After 0.3 s a handler raises. The call's own timeout is 4 s, so that the script ends.
Expected: the handler's exception, after 0.3 s.
Came: the exception is gone, and the call is repeated. Without a timeout the program could not be stopped this way.

--control raises `RuntimeError`.
"""

import errno
import signal
import sys
import time

from rig import Cluster, finish

sys.path.insert(0, "clients/python/src")
from tagflow import Client

errors = [InterruptedError("told to stop"), TimeoutError(errno.ETIME, "Timer expired")]
if "--control" in sys.argv:
    errors = [RuntimeError("told to stop")]

with Cluster(1) as c:
    c.boot()
    client, swallowed = Client(c.home(0) + "/api.sock"), []
    coflow = client.new_id()
    client.open(coflow)
    for error in errors:

        def handler(*_, error=error):
            raise error

        signal.signal(signal.SIGALRM, handler)
        signal.setitimer(signal.ITIMER_REAL, 0.3)
        began = time.time()
        try:
            client.wait(coflow, timeout=4)
        except Exception as got:
            if got is not error:
                swallowed.append(f"{error!r} (ended after {time.time() - began:.1f} s)")
finish(not swallowed, f"swallowed: {swallowed}")
