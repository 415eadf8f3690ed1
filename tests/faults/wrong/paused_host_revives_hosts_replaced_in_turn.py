#!/usr/bin/env python3
"""Two live hosts that are replaced one after the other, beside a host that misses both lists, must give no coflow two verdicts."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "removal_ends_vigil.py")
os.execv(sys.executable, [sys.executable, script, "--in-turn", *sys.argv[1:]])
