#!/usr/bin/env python3
"""The batch that an opening brings has its caller's rights, as any other has. A user may not send another user's file with it."""

import os

from rig import Cluster, finish

USER, OTHER = 61001, 61002
TENANT = '\n[[tenants]]\nname = "etl"\nusers = [%d]\n' % USER


def open_with_file_of(owner):
    path = c.file("of-%d" % owner, b"rows")
    os.chown(path, owner, owner)
    os.chmod(path, 0o600)
    manifest = {"open": True, "flows": [{"from": 0, "to": 1, "path": path}]}
    os.seteuid(USER)
    try:
        url, _, body = c.submit_until_bound(0, manifest)
        if "code" in body:
            return body["code"]
        c.call(0, "POST", url + "/seal")
        return c.outcome(0, url, 30)
    finally:
        os.seteuid(0)


with Cluster(2) as c:
    c.boot(lambda host, text: text + TENANT)
    for path in (c.dir, c.dir + "/c", c.home(0)):
        os.chmod(path, 0o755)
    ends = [open_with_file_of(it) for it in (USER, OTHER)]
finish(
    ends == ["complete", "source_forbidden"], "its own file and another's: %s" % ends
)
