#!/usr/bin/env python3
# Mechanism: the store's files
# Upgrades from c847ee3
# By way of b0b15fdf
"""As restart_ends_rewrite_of_old_holes.py, where the receiver had run 0.4.0, and had gone back."""

import os
import sys

script = os.path.dirname(__file__) + "/restart_ends_rewrite_of_old_holes.py"
os.execv(sys.executable, [sys.executable, script, "--back"])
