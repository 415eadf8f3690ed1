#!/usr/bin/env python3
"""docs/security.md: a tenant with `roots` sends nothing from outside them.

As guards/planted_link_is_sent_once_its_file_is_replaced.py, but the daemon cannot read `fs.protected_hardlinks`.
With --control the linked file is left alone.
"""

import os
import sys

from rig import finish
from rigs.field import own_mounts, run
from rigs.tenants import A, Guarded, tenant

TENANT, OTHER = 1001, 1002

with Guarded(1) as c:
    own_mounts()
    run("mount", "-t", "tmpfs", "none", "/proc/sys/fs")
    os.mkdir(home := c.root + "/etl", 0o755), os.chown(home, TENANT, TENANT)
    c.boot(lambda _, text: text + tenant("etl", A, roots=[home]))
    path, link = c.file("payroll", b"secret"), home + "/payroll"
    os.chown(path, OTHER, OTHER), os.chmod(path, 0o600), os.link(path, link)
    if "--control" not in sys.argv:
        os.rename(c.file("draft", b"newer"), path)
    got = c.fetch(0, 0, link, A)
finish(got == "source_forbidden", f"another user's private file gave {got}")
