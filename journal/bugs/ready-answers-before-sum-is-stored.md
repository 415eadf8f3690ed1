# `ready` answers before its sum is stored

**Found by** the tester of the fixes to batches and sources.

**How it showed.** `ready` answered 204, the sender was killed, and the file was reused. The coflow completed with the later bytes.

**Cause,** by reading. `ready` waits for neither the disk nor the keepers.

**Fix.** `ready` has the sums noted as those of later openings are, and waits for the steward's answer. So a steward with 0.5.0 serves it too.
A sender that had just restarted had nothing to look for, and answered at once. It now waits for its share first.

**Cost.** A `ready` that finds a new source takes a write at a quorum of the keepers, and gives `unavailable` without one.

**Tests.** `readied_source_completes_with_later_bytes.py` and `wiped_steward_sends_rewritten_late_source.py`.
