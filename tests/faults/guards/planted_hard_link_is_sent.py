#!/usr/bin/env python3
"""docs/security.md: a tenant with `roots` sends nothing from outside them.

The daemon is shown `fs.protected_hardlinks = 0`, by a mount of this script's own. Another user's private file is linked into
the tenant's root, and must be refused. The tenant's own private file has two links too, and must be sent.
"""

import os

from rig import finish
from rigs.field import own_mounts, run
from rigs.tenants import A, Guarded, tenant

TENANT, OTHER = 1001, 1002


def linked(name, owner):
    path, link = c.file(name, name.encode()), f"{home}/{name}"
    os.chown(path, owner, owner), os.chmod(path, 0o600), os.link(path, link)
    return c.fetch(0, 0, link, A)


with Guarded(1) as c:
    own_mounts()
    run("mount", "--bind", c.file("zero", b"0\n"), "/proc/sys/fs/protected_hardlinks")
    os.mkdir(home := c.root + "/etl", 0o755), os.chown(home, TENANT, TENANT)
    c.boot(lambda _, text: text + tenant("etl", A, roots=[home]))
    got = linked("payroll", OTHER), linked("own", TENANT)
finish(got == ("source_forbidden", b"own"), f"the two links gave {got}")
