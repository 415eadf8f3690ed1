# A refused batch blocked a drain

**Found by** the tester of the fixes to batches and sources.

**How it showed.** A draining host refused a new coflow's batch. `drain --wait` then waited for that coflow's release. 0.5.0 does so too.

**Cause.** A host joins an independent coflow with no part, so that it can refuse each batch alone. It stays a member when its batches are dropped, and the drain counted members.

**Fix.** A draining host does not count an independent coflow in which it has no flow, source or former copy. It refuses every further batch of such a coflow.

**Test.** `refused_batch_blocks_drain.py`.

**A second case,** found by the tester of the record. A refused batch took away the excuse of a former receiver, and the steward never repeated it. A batch now leaves an independent coflow's excuse alone, since that covers only former copies. The test is `a_refused_batch_does_not_keep_a_former_receiver`.
