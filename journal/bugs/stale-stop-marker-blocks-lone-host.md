# A stale `stopped-` file blocked a lone host's coflows

**Found by** tests of the operator's tools.

**How it shows.** A lone host's disk is removed as the manual says. The host is rolled back to 0.3.0, gets that directory back as it was left, and is upgraded. Its coflows answer `unavailable`, although no file is away. Nothing is lost, and the message names the file to remove.

**Cause.** 0.3.0 brings that directory's journal up to date and leaves the marker, so it passes for a fresh move.

**Fix.** None of its own. The directory that takes a journal up [now says so](listed-journal-is-awaited.md) in a `took-` file, which ends the wait while it is listed.

**Test.** `stale_stop_marker_blocks_lone_host.py`, which fails on 2f404a33.
