#!/usr/bin/env python3
"""A new cluster of six must take coflows though one of its hosts has never started."""

import os
import sys

script = os.path.join(
    os.path.dirname(__file__), "../fleet/founder_that_never_starts.py"
)
os.execv(sys.executable, [sys.executable, script, "--undeclared"])
