#!/usr/bin/env python3
# Mechanism: the store's files
"""As backup_just_before_crash_deletes_flows.py, where the power is cut some seconds after the coflow."""

import os
import sys

script = os.path.dirname(__file__) + "/backup_just_before_crash_deletes_flows.py"
os.execv(sys.executable, [sys.executable, script, "--power-cut"])
