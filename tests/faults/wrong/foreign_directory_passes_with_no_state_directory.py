#!/usr/bin/env python3
"""A host with no STATE_DIRECTORY must refuse another store's directory while its own disk is away. Needs root."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "foreign_directory_ousts_own_disk.py")
os.execv(sys.executable, [sys.executable, script, "--no-state"])
