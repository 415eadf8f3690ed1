#!/usr/bin/env python3
"""docs/security.md: "The daemon's key, token file and configuration are refused under any name".
docs/configuration.md: a reload applies `[join]`.

Steps: a joined host's `token_file` lies under a root. The operator writes a new token to a new file beside it, names
that in `[join]`, and reloads. A tenant names both files as sources.
Expected: `source_forbidden` for the token file. Came: the new token, which admits stable hosts.
With --control the daemon is restarted after the reload."""

import os
import re

from pool import until
from rig import finish
from rigs.tenants import CONTROL, A, Guarded, tenant

with Guarded(1) as c:
    c.boot(lambda _, text: text + tenant("etl", A, roots=[c.root]))
    c.prepare(1, 0, transient=True)
    config = c.home(1) + "/tagflow.toml"
    text = open(config).read()
    line = re.search(r"token = '(tagflow-.*)'", text)
    old = c.file("etc/join-1.token", line[1].encode())
    os.chmod(old, 0o600)
    with open(config, "w") as out:
        out.write(text.replace(line[0], f"token_file = '{old}'"))
    c.start(1)
    assert until(lambda: c.call(1, "GET", "/v1/host")[1]["epoch"], 10)
    number = c.call(1, "GET", "/v1/host")[1]["host"]
    assert c.fetch(1, number, old, A) == "source_forbidden"
    token = c.call(0, "POST", "/v1/tokens?stable=true")[1]["token"].encode()
    new = c.file("etc/join-2.token", token)
    os.chmod(new, 0o600)
    try:
        c.reload(1, old, new)
    except AssertionError as refusal:
        finish(True, f"the reload is refused: {refusal}")
    if CONTROL:
        c.stop(1), c.start(1)
    answer = c.fetch(1, number, new, A)
finish(
    answer != token,
    "the tenant's read of the token file gives "
    + ("the token" if answer == token else str(answer)),
)
