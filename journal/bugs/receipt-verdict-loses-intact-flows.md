# After a verdict that rested on a receipt, intact flows gave `data_lost`

**Found by** the second tester of the core. It came with [receipts](finished-receiver-fails-coflow-after-takeover.md).

**How it showed.** A receiver saved 20 flows and died, and a new steward completed the coflow by its receipt. The sources were deleted, and the host returned with an older disk that had 10 of the flows. None could be read.

**Cause.** Such a verdict has the host prove its copies. It had stored no proofs, having seen no second opening, so only the sum of all its flows could prove any.

**Fix.** Its share brings the receipt's terms in place of readings. They go only if they make the verdict's sum for that host, since a receipt may be stale.
Having every receiver store its proofs would not do: an older disk has too few of them to check against the sum.

**Cost.** A steward unpacks the receipts whenever it shares out such a coflow again, and the share has about 20 more bytes for each flow.

**Left.** A receipt has no terms of a source with over 32 flows, so a host with such a flow still needs all of its flows for a proof. That is a term for each flow of the largest shuffles, at 1,000 a second, and was not tried.
Refusing such receipts would fail every one of those coflows, for the few whose host returns with half a disk after the sources have gone.

**Tests.** `receipts::it_proves_each_copy_of_a_host_that_returns_with_only_some`. `it_proves_the_copies_of_a_wide_shuffle_too` is expected to fail.
