#!/usr/bin/env python3
# Expected to fail
"""A token with no roots sends only "what every user may read". A file with a label that confined users may not read is sent too.

No policy is loaded, so this shows only that the daemon does not look at the label.
"""

import os

from rig import finish
from rigs.tenants import A, Guarded, tenant

with Guarded(1) as c:
    c.boot(lambda _, text: text + tenant("etl", A))
    path = c.file("shadow", b"secret")
    os.chmod(c.root, 0o755), os.chmod(path, 0o644)
    os.setxattr(path, "security.selinux", b"system_u:object_r:shadow_t:s0")
    got = c.fetch(0, 0, path, A)
finish(got == "source_forbidden", f"the labelled file gave {got}")
