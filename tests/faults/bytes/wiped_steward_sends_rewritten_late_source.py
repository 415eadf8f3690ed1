#!/usr/bin/env python3
# Expected to fail
# Shows by chance
"""A late source's sender is also its steward, and loses its disk within a second of `ready`. The log lacks the sum, so
the file is sent as it then is."""

from rigs.late_rewrite import rewrite_late_source

rewrite_late_source(steward=0, polls=False)
