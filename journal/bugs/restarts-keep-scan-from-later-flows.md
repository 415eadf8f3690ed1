# Restarts kept the scan from a host's later flows

**Found by** the tester of field conditions.

**How it showed.** A daemon restarted more often than a pass took, and damage in its newest flow was never mended.

**Cause.** Each start began at the oldest flow.

**Fix.** The scan writes its place to the file `scanned` after each 256 MB, and goes on from there. A random start would have needed no file, but promises no time by which a flow is read. 0.5.0 ignores the file.

**Test.** `restarts_keep_scan_from_later_flows.py`.
