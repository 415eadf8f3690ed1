#!/usr/bin/env python3
"""docs/operating.md: "A tenant cannot use another's coflows". docs/security.md: "Never run applications as the
daemon's user". docs/kubernetes.md: applications mount /run/tagflow; "Give each a tenant with a token". It does not
say that the chart's daemon is root, which is also a container's default user.

Steps: the chart is rendered with two tenants, and its pods' command is run. `pay` saves a flow. An application
that is root with no capabilities, and has the socket, omits its token. It reads pay's flow, has pay's private
source sent to it, makes a stable join token, and releases pay's coflow.
Expected: all are refused. Came: all succeed.
With --control the application gives its own token. Needs $HELM."""

import json
import os
import subprocess

from rig import BINARY, finish
from rigs.chart import CONTROL, ROOT, Chart, write

TOKENS = {"etl": "e" * 20, "pay": "p" * 20}
config = "".join(
    f'[[tenants]]\nname = "{n}"\ntoken = "{t}"\nroots = ["{ROOT}/{n}"]\n'
    for n, t in TOKENS.items()
)

with Chart(config) as c:
    data = os.urandom(5000)
    source = write(ROOT + "/pay/salaries", data, 0o600)
    os.chown(source, 1002, 1002)
    os.mkdir(ROOT + "/etl")
    c.install("transient-0")
    node = c.info("transient-0")["host"]
    manifest = {
        "flows": [{"from": node, "to": node, "path": source, "bytes": len(data)}]
    }
    url = c.submit("transient-0", manifest, token=TOKENS["pay"])[0]
    assert c.outcome("transient-0", url, 20, token=TOKENS["pay"]) == "complete"
    coflow = url.split("/")[-1]

    def application(*words):
        line = ["setpriv", "--bounding-set", "-all", "--no-new-privs", BINARY, *words]
        line += ["--socket", c.home("transient-0") + "/api.sock"]
        settings = {
            "PATH": os.environ["PATH"],
            **({"TAGFLOW_TOKEN": TOKENS["etl"]} if CONTROL else {}),
        }
        done = subprocess.run(
            line, check=False, env=settings, capture_output=True, timeout=30
        )
        return None if done.returncode else done.stdout

    own = c.call("transient-0", "POST", "/v1/ids", token=TOKENS["etl"])[1]["id"]
    application("submit", write(c.dir + "/m.json", json.dumps(manifest)), "--id", own)
    tries = {
        "listed pay's coflow": coflow.encode() in (application("list") or b""),
        "read pay's flow": application("read", coflow, "0") == data,
        "read pay's private file": application("read", own, "0") == data,
        "made a stable join token": application("token", "create", "--stable")
        is not None,
        "released pay's coflow": application("release", coflow) is not None,
    }
    done = [what for what, worked in tries.items() if worked]
finish(
    not done, "etl's root application " + (", ".join(done) or "was refused everything")
)
