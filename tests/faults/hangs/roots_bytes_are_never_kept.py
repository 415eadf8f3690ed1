#!/usr/bin/env python3
"""Bytes that root hands over to a tenant's coflow hang for the host timeout, and then fail their batch.

Promise (api.md): "An operator may use any coflow". batches.md: `PUT .../bytes` answers with the path once it is synced.

Steps: the tenant `team` opens an independent coflow. Root hands over a file, which works, and then five bytes. The
host timeout is 8 s. No fault.

Expected: the bytes are kept, or refused at once as forbidden.
Came: after the host timeout, `source_missing`: "the bytes that were handed over went with their call".

With --control the tenant hands over the bytes.
"""

import sys

from rig import Cluster, finish
from streams import Stream

TOKEN = "the-token-of-the-team"
TENANT = f'\n[[tenants]]\nname = "team"\ntoken = "{TOKEN}"\n'

with Cluster(3) as c:
    c.boot(
        lambda _, text: (
            text.replace("host_timeout_ms = 60000", "host_timeout_ms = 8000") + TENANT
        )
    )
    s = Stream(c, token=TOKEN)
    assert (
        c.call(0, "PUT", s.url + "/batches/0/files", {"paths": [c.file("a", b"a")]})[0]
        == 200
    )
    token = TOKEN if "--control" in sys.argv else None
    status, body = c.call(0, "PUT", s.url + "/batches/1/bytes", b"hello", token=token)
finish(status in (200, 403), f"handing over the bytes gave {status} {body}")
