#!/usr/bin/env python3
"""A late source's sender is also its steward, and loses its disk within a second of `ready`. The log must have the sum
by then, or the file is sent as it then is."""

from rigs.late_rewrite import rewrite_late_source

rewrite_late_source(steward=0, polls=False)
