# `ready` answers before its sum is stored

**Found by** the tester of the fixes to batches and sources.

**How it showed.** `ready` answered 204, the sender was killed, and the file was reused. The coflow completed with the later bytes.

**Cause,** by reading. `ready` waits for neither the disk nor the keepers.

**Fix.** None has been tried yet. It should wait until the keepers have the sum.

**Tests.** `readied_source_completes_with_later_bytes.py`, which is expected to fail.
