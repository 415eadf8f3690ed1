#!/usr/bin/env python3
# Expected to fail
"""A host that was replaced long ago must rejoin with an empty disk beside a dead host, even if its live peers have restarted since it last ran."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "once_replaced_host_never_rejoins.py")
os.execv(sys.executable, [sys.executable, script, "--restart", *sys.argv[1:]])
