#!/usr/bin/env python3
"""No page promises this in words. The command keeps the same token or key out of its error.

Steps: $TAGFLOW_TOKEN or $TAGFLOW_KEY ends in a newline, as a Kubernetes secret made with `--from-file` does. A Python
application makes a call, and its traceback goes to the job's log.
Expected: an error without the secret, as the command gives. Came: `ValueError: Invalid header value b'Bearer TOKEN\\n'`.
With --control there is no newline."""

import os
import subprocess
import sys

from rig import Cluster, finish

TOKEN, KEY = os.urandom(10).hex(), os.urandom(10).hex()
END = "" if "--control" in sys.argv else "\n"

with Cluster(1) as c:
    c.boot(lambda _, text: text + f'\n[[tenants]]\nname = "etl"\ntoken = "{TOKEN}"\n')
    shown = []
    for name, secret in ("TAGFLOW_TOKEN", TOKEN), ("TAGFLOW_KEY", KEY):
        settings = {
            "PYTHONPATH": "clients/python/src",
            "TAGFLOW_SOCKET": c.home(0) + "/api.sock",
            name: secret + END,
        }
        line = [sys.executable, "-B", "-c", "import tagflow; tagflow.Client().new_id()"]
        done = subprocess.run(
            line, check=False, env=settings, capture_output=True, text=True, timeout=50
        )
        assert END or done.returncode == 0, done.stderr
        shown += [name] * (secret in done.stderr)
finish(not shown, f"the application's standard error has the values of {shown}")
