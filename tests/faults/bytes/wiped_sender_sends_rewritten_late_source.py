#!/usr/bin/env python3
"""A late source is cut short after `ready`, and its sender loses its disk. The steward has its sum, so the coflow fails."""

from rigs.late_rewrite import rewrite_late_source

rewrite_late_source(steward=2, polls=True)
