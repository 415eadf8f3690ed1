#!/usr/bin/env python3
"""Once `previous_token` "is deleted and reloaded, the old token stops working".

A read with the old token is waiting for a late flow when the rotation ends. The flow's source is written afterwards, and the holder of the
old token must not get it. With --control the read begins after the rotation."""

import os
import sys
import threading
import time

from rig import Cluster, finish

OLD, NEW, SECRET, got = (
    "old-token-0123456789",
    "new-token-0123456789",
    b"written after the revocation",
    [],
)
with Cluster(3) as c:
    c.boot(
        lambda host, text: (
            text
            + '\n[[tenants]]\nname = "etl"\nroots = ["%s"]\ntoken = "%s"\n'
            % (c.root, OLD)
        )
    )

    def edit(old, new):
        for host in range(3):
            path = c.home(host) + "/tagflow.toml"
            text = open(path).read().replace(old, new)
            with open(path, "w") as out:
                out.write(text)
            assert c.call(host, "POST", "/v1/host/reload")[0] == 204

    url, status, body = c.submit(
        0,
        {"flows": [{"from": 0, "to": 1, "path": c.root + "/a", "late": True}]},
        token=OLD,
    )
    assert status == 200, body
    reader = threading.Thread(
        target=lambda: got.extend(c.call(1, "GET", url + "/flows/0/0", token=OLD))
    )
    if "--control" not in sys.argv:
        reader.start()
    time.sleep(1)
    edit('token = "%s"' % OLD, 'token = "%s"\nprevious_token = "%s"' % (NEW, OLD))
    edit('previous_token = "%s"' % OLD, "")
    assert c.call(1, "GET", url, token=OLD)[0] == 401
    if "--control" in sys.argv:
        reader.start()
    time.sleep(3)
    os.rename(c.file("a.tmp", SECRET), c.root + "/a")
    assert c.outcome(0, url, 20, token=NEW) == "complete"
    reader.join()
finish(got[1] != SECRET, "3 s after its revocation, the old token reads %s" % got)
