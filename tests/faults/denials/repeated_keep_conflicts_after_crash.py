#!/usr/bin/env python3
"""A `keep` of an unchanged file gives `conflict` when it is repeated after its daemon's crash.

Promise (batches.md, api.md; C24, I1): a keep is safe to repeat at the same host. It gives `conflict` only "if a file is still
there, and has other bytes than were kept".

Host 3, which is no keeper, keeps a file of 50 MiB. It is killed as the batch is saved, before it answers. The caller repeats the call.
With `--control` the daemon is stopped with SIGTERM instead.
"""

import os
import threading
import time

from addressed import Site
from rig import MIB, finish
from rigs.open_coflows import CONTROL, found

with Site(3) as c:
    found(c, [3])
    url = "/v1/coflows/" + c.call(0, "POST", "/v1/ids")[1]["id"]
    assert c.call(0, "PUT", url, {"open": True, "independent": True})[0] == 200
    data = os.urandom(50 * MIB)
    keep = (3, "PUT", url + "/batches/0/files", {"paths": [c.file("map", data)]})
    first = threading.Thread(target=c.call, args=keep)
    first.start()
    while not c.call(0, "GET", url + "/batches?after=0&wait_ms=5000")[1]["events"]:
        pass
    (c.stop if CONTROL else c.kill)(3)
    first.join()
    c.start(3)
    answers = []
    for _ in range(5):
        answers.append(c.call(*keep)[1].get("code", "ok"))
        time.sleep(2)
    read = c.check(3, url, data)
    answers.append(c.call(*keep)[1].get("code", "ok"))
finish(
    set(answers) == {"ok"},
    f"the repeats give {answers}, and a read of the kept flow gives {read}",
)
