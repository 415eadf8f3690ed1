#!/usr/bin/env python3
# Expected to fail
# Shows by chance
"""After a takeover, a source that waits for its writer delays its sender's next batch by about 11 s.

Promise (guarantees.md): a takeover costs 2 to 4 s. A slow takeover uses up the wait, and hides it.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--promptly")
runpy.run_path(
    Path(__file__).with_name("blocked_source_holds_later_batch_after_takeover.py")
)
