#!/usr/bin/env python3
# Mechanism: the store's files
"""As moved_journal_admits_id_twice.py, where the files of the host that waits are moved on to a third disk."""

import os
import sys

script = os.path.dirname(__file__) + "/moved_journal_admits_id_twice.py"
os.execv(sys.executable, [sys.executable, script, "--onward"])
