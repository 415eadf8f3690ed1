#!/usr/bin/env python3
# Mechanism: the store's files
"""As moved_journal_admits_id_twice.py, where the client's clock is ahead."""

import os
import sys

script = os.path.dirname(__file__) + "/moved_journal_admits_id_twice.py"
os.execv(sys.executable, [sys.executable, script, "--ahead"])
