#!/usr/bin/env python3
"""After a second restart, a batch of handed-over bytes fails at once, and does not wait for its call to be repeated.

Promise (batches.md): "If the daemon restarts before it has saved a call's bytes, the batch fails unless the call is
repeated within the host timeout."

Steps: host 1 is killed while it saves 60 MiB from `PUT .../bytes`. It starts again, the call is repeated, and it is
killed in the same way. It starts again, and the call is repeated 2 s later. The host timeout is 60 s.

Expected: the bytes are kept.
Came: `source_missing`, "the bytes that were handed over went with their call".

With --control it is killed only once.
"""

import os
import sys
import threading
import time

from rig import MIB, Cluster, finish
from streams import Stream

with Cluster(4) as c:
    c.boot()
    data, got = os.urandom(60 * MIB), []
    for _ in range(3):
        s = Stream(c)
        for _ in range(1 if "--control" in sys.argv else 2):
            before = s.call("GET")["bytes_saved"]
            call = threading.Thread(
                target=s.call, args=("PUT", "/batches/0/bytes", data, 1)
            )
            call.start()
            while call.is_alive() and s.call("GET")["bytes_saved"] <= before:
                pass
            c.kill(1)
            call.join()
            c.start(1)
            time.sleep(2)
        answer = s.call("PUT", "/batches/0/bytes", data, 1)
        got.append(c.check(1, s.url, data) if isinstance(answer, dict) else answer)
        s.call("DELETE")
finish(got == ["ok"] * 3, f"the repeated calls gave {got}")
