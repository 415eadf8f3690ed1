#!/usr/bin/env python3
# Upgrades from c847ee3
"""As restart_ends_rewrite_of_old_holes.py, where the receiver had been upgraded once before, and had gone back."""

import os
import sys

script = os.path.dirname(__file__) + "/restart_ends_rewrite_of_old_holes.py"
os.execv(sys.executable, [sys.executable, script, "--back"])
