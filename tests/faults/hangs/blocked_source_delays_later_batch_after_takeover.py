#!/usr/bin/env python3
"""After a takeover, a source that has a writer must not delay its sender's next batch.

Promise (guarantees.md): a takeover costs 2 to 4 s.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--promptly")
runpy.run_path(
    Path(__file__).with_name("blocked_source_holds_later_batch_after_takeover.py")
)
