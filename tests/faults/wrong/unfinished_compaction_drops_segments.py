#!/usr/bin/env python3
# Mechanism: the store's files
# Upgrades from c847ee3
# Needs a quiet machine
"""A compaction that stops at its limit must offer all its segments again, and not leave that to a punch, which comes late or never."""

import os
import sys

script = os.path.dirname(__file__) + "/restart_ends_rewrite_of_old_holes.py"
os.execv(sys.executable, [sys.executable, script, "--brisk"])
