#!/usr/bin/env python3
"""No client can send a file outside its roots.

A tenant's application runs as root on host 0, which lists root among the tenant's users. Host 1 lists the tenant with the same
roots and no users, since nobody calls there. The application names a file on host 1 that is outside the tenant's roots, and must be refused.
With `--control` both list root."""

import os
import sys

from rig import Cluster, finish

USERS = "users = [0]\n"
with Cluster(2) as c:
    secret = c.file("payroll/salaries", b"another team's bytes")
    os.chown(secret, 4242, 4242)
    os.chmod(secret, 0o600)
    os.mkdir(c.root + "/etl")
    tenant = (
        '\n[[tenants]]\nname = "etl"\ntoken = "0123456789abcdef0123"\nroots = ["%s/etl"]\n'
        % c.root
    )
    c.boot(
        lambda host, text: (
            text + tenant + (USERS if host == 0 or "--control" in sys.argv else "")
        )
    )
    url, status, body = c.submit(0, {"flows": [{"from": 1, "to": 0, "path": secret}]})
    if status == 200:
        status, body = c.call(0, "GET", url + "/flows/0/0", timeout=10)
finish(status == 403, "a file outside the tenant's roots gives %d %s" % (status, body))
