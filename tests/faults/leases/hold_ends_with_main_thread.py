#!/usr/bin/env python3
"""docs/leases.md: a hold lasts until "your process ends, or sends DELETE". "A lease can run long, but never short."

A client submits with a lease of 2 s, and takes a hold. Its first thread then ends with pthread_exit, as a C or C++ program's may, and another thread works on.
Linux shows such a process as `Z` in /proc/PID/stat. After 8 s that thread reads its flow, which must be there. It has been deleted. `--control` keeps the first thread.
"""

import ctypes
import os
import sys
import threading
import time

from rig import Cluster, finish

with Cluster(1) as c:
    c.boot()
    flow = {"from": 0, "to": 0, "path": c.file("part", b"saved")}
    hear, tell = os.pipe()
    if not (client := os.fork()):
        url = c.submit(0, {"flows": [flow], "lease_ms": 2000})[0]
        held = c.call(0, "PUT", f"{url}/holds/1?pid={os.getpid()}")[1]
        if held != {"held": True} or c.outcome(0, url, 20) != "complete":
            os._exit(1)

        def work():
            time.sleep(8)
            os.write(tell, c.check(0, url, b"saved").encode())
            os._exit(0)

        threading.Thread(target=work).start()
        if "--control" in sys.argv:
            time.sleep(100)
        ctypes.CDLL(None).pthread_exit(None)
    os.close(tell)
    read = os.read(hear, 100).decode()
    assert os.waitpid(client, 0)[1] == 0
finish(
    read == "ok", f"a live process with a hold reads its flow after four leases: {read}"
)
