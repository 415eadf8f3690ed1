#!/usr/bin/env python3
"""docs/security.md: a client cannot "read outside the roots, or the daemon's key, configuration or store".

Steps: the store's directory lies under a root, and the daemon reaches it through a bind mount. The Helm chart does that
with `transient.dir` under one of `roots`: it mounts the first at /var/lib/tagflow, and each root at its own path.
Tenant `pay` saves bytes under a key. Tenant `etl`, whose root is the host's, names the store's files as sources.
Expected: `source_forbidden`. Came: the files, with `pay`'s bytes and the secret of a join token.
With --control the daemon names the same directory by its path under the root."""

import glob
import os
import subprocess
import time

from rig import finish
from rigs.tenants import CONTROL, A, B, Guarded, tenant

with Guarded(1) as c:
    real, seen = c.root + "/tagflow", c.dir + "/var-lib-tagflow"
    os.mkdir(real), os.mkdir(seen), os.mkdir(c.root + "/pay")
    subprocess.run(["mount", "--bind", real, seen], check=True)
    tenants = tenant("etl", A, roots=[c.root]) + tenant(
        "pay", B, roots=[c.root + "/pay"]
    )
    store = (real if CONTROL else seen) + "/data"
    c.boot(lambda _, text: text.replace('dir = "data"', f'dir = "{store}"') + tenants)
    join = bytes.fromhex(
        c.call(0, "POST", "/v1/tokens?stable=true")[1]["token"].split("-")[-1]
    )
    secret = b"payroll " + os.urandom(16).hex().encode()
    url = c.submit(0, {"open": True, "independent": True}, token=B, key="k")[0]
    assert (
        c.call(0, "PUT", url + "/batches/0/bytes", secret * 1000, token=B, key="k")[0]
        == 200
    )
    got, codes = [], []
    for restart in (False, True):
        if restart:
            c.stop(0), c.start(0)
        time.sleep(2)
        for path in glob.glob(real + "/data/segment-*"):
            answer = c.fetch(0, 0, path, A)
            (got if isinstance(answer, bytes) else codes).append(answer)
            print(
                restart,
                os.path.basename(path),
                len(answer) if isinstance(answer, bytes) else answer,
            )
        if any(secret in it for it in got):
            break
    assert got or codes
    c.kill(0)
    subprocess.run(["umount", seen], check=True)
finish(
    not got,
    f"etl read {len(got)} of the store's files (refusals: {codes}). With pay's flow: "
    f"{any(secret in it for it in got)}. With the join token: {any(join in it for it in got)}",
)
