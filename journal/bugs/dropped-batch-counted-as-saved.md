# A failed coflow counted a dropped batch as saved

**Found by** a tester's check of recorded requests, in 56 coflows.

**How it showed.** A batch was withdrawn while its receiver was down, and the coflow then failed. Its status said "6 of 1 flows saved" for good.

**Cause.** The count of saved flows is the sum of the receivers' last reports, and only the next report left a dropped batch out.

**Fix.** The steward takes the batch out of each report that may have counted it, when it shares the drop out. A verdict first does the same for the drops in its own write, and for those that a lost quorum has put in doubt.

**Limit.** A report does not say which of its bytes are that batch's. If the manifest does not either, that receiver counts for no bytes until it reports again. So the counts can be too low, as they are after a takeover, and never too high. A verdict of an earlier release has only its flows capped.

**Tests.** `wrong/failed_coflow_counts_withdrawn_flows_as_saved.py`, and `a_failed_coflow_counts_no_dropped_batch_as_saved` in `control/batches.rs`.
