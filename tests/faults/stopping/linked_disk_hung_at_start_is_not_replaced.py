#!/usr/bin/env python3
# Mechanism: the store's files
"""As disk_hung_at_start_is_not_replaced.py, where the configured path reaches the disk through a link."""

import os
import sys

script = os.path.dirname(__file__) + "/disk_hung_at_start_is_not_replaced.py"
os.execv(sys.executable, [sys.executable, script, "--link", *sys.argv[1:]])
