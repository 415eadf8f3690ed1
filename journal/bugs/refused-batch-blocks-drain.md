# A refused batch blocks a drain

**Found by** the tester of the fixes to batches and sources.

**How it showed.** A draining host refused a new coflow's batch. `drain --wait` then waited for that coflow's release. 0.5.0 does so too.

**Cause.** Not traced. The host lists the coflow, with no bytes.

**Fix.** None has been tried yet.

**Test.** `refused_batch_blocks_drain.py`, which is expected to fail.
