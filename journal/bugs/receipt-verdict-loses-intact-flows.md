# After a verdict that rested on a receipt, intact flows gave `data_lost`

**Found by** further tests of the core. It came with [receipts](finished-receiver-fails-coflow-after-takeover.md).

**How it showed.** A receiver saved 20 flows and died, and a new steward completed the coflow by its receipt. The sources were deleted, and the host returned with an older disk that had 10 of the flows. None could be read.

**Cause.** Such a verdict has the host prove its copies. It had stored no proofs, having seen no second opening, so only the sum of all its flows could prove any.

**Fix.** Its share brings the receipt's terms in place of readings. They go only if they make the verdict's sum for that host, since a receipt may be stale.
Having every receiver store its proofs would not do: an older disk has too few of them to check against the sum.

**Cost.** A steward unpacks the receipts whenever it shares out such a coflow again, and the share has about 20 more bytes for each flow.

**Wide shuffles.** A receipt has no terms of a source with over 32 flows, so a host with such a flow still needed all of its flows for a proof. But the only doubt that a receipt adds is that the host
took other bytes after it, and those bear the stamp of a later opening. So a receipt now keeps the report's `revised`. If that is false, and the receipt has the verdict's sum, the decision says
that copies from a first opening stand. That costs one byte in the decision and none in the log. A member of 0.3.0 skips the byte, and doubts all its copies.

| Considered | Why not |
|---|---|
| A term for each flow in the receipt | Millions of them for the largest shuffles, at 1,000 a second |
| Refusing such receipts | It would fail every one of those coflows, for the few whose host returns with half a disk after the sources have gone |

A wide source's copy from a later opening still needs the proofs on its own disk, its source, or all the other flows, since it may be the other version.

**Tests.** In `receipts.rs`: `it_proves_each_copy_of_a_host_that_returns_with_only_some`, `it_proves_the_copies_of_a_wide_shuffle_too` and the two after it.
