#!/usr/bin/env python3
# Mechanism: the store's files
"""As damaged_journal_keeps_draft_for_ever.py, where the draft's sender restarts too."""

import os
import sys

script = os.path.dirname(__file__) + "/damaged_journal_keeps_draft_for_ever.py"
os.execv(sys.executable, [sys.executable, script, "--sender-too"])
