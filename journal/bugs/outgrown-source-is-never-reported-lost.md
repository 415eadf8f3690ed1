# Flows whose source has outgrown the quota are never reported lost

**Found by** the soak: `tagflow soak --explain 73200445` breaks P4 at 6273d764, 6a50a41e and 8c1881f6. It has not been tried on real daemons.

**How it showed.** A complete coflow had three flows of one source, 164,852 bytes in all, under a quota of 432,610. The source was rewritten with 456,668 bytes, and
the receiver got an empty disk. Every read then gave `unavailable` with a time to retry, where `data_lost` is due. No wrong byte was served, and the quota held.

**Cause.** The sender knows only that its source no longer makes its sum, not which flows differ. The receiver can tell by its own sum, but takes the terms of that only
from saved copies. `turn_away_doubted` refuses a flow that does not fit, so the sum is never compared. This is the cost recorded for
[an earlier fix](grown-source-blocks-repair-of-others.md), which ends the wait only for a source of one flow.

**Wrong guess.** That the quota refuses bytes which could be served. In this seed both the copy and the source are gone, and only the answer is at fault.

**Rejected, on reading the code.** None of these was built.

- To answer `data_lost` when the offers alone pass the quota. After a quota is lowered, that calls a flow lost whose source changed only in other partitions, and
  which more room would bring back.
- To compare the offers with the declared sizes. Those are only lower bounds, and a verdict tells a receiver no length.
- To take the terms from the offers. A doubted stamp has 63 bits of the digest, and `content_term` needs all 128.
- To fetch past the quota. That brings back [a worse bug](refetch-of-grown-source-passes-quota.md).
- To let the sender refuse when all its source's flows go to one receiver. That receiver may still have good copies of those that changed.

**Fix.** A sender whose doubted flows were declined sends `ToMember::Terms`: the `content_term` of each of that source's flows to that receiver. When a flow can never fit, and
every flow has such a term or a copy that is known to be right, the receiver compares their sum with the verdict's. If they differ, readers get `data_lost`. Nothing is
deleted, and each new reader has the source checked again.

**Cost.** One new message, which 0.3.0 is never sent, as it declines nothing. The first read still gives `unavailable`. Terms can come after the offer, so if a source changes
again, to bytes that are right for this receiver alone, and even those can never fit, one more read may give `data_lost`.

**The rest of it.** That fix concluded nothing beside a rival copy, a missing flow with no term, or an unproven copy from another changed source. A test met the first twice on real daemons: with a damaged
copy whose source had outgrown the quota, and with a source that was rewritten twice, first to fit. Now `outgrown.rs` gives the answer that the bytes would have had:

| Beside | Rule |
|---|---|
| Its own damaged copy, which was right | The two terms are compared, and no other flow matters |
| Rival copies | It is lost if no choice among them and the offers makes the sum |
| A flow whose source is gone | The sum cannot be made. Each reader has that source looked for again |
| An unproven copy from another source | The reader waits until that sender has said that it still cannot vouch, since the source may have been put right |

A sender also told its terms only if it had no other flow under way to that receiver, so a slower flow that did fit could keep them back. And a receiver that falls back on an earlier copy acknowledges that, which on real daemons
closed the source before the refusal came. The in-memory test passed without that part of the fix, and only real daemons showed it. A sender now tells its terms at a receiver's first refusal, and at each later opening for it.

Having every doubted source tell its terms unasked was not built: a receiver of 0.3.0 does not know the message. So a sender that cannot vouch is taken to have the bytes that it last sent. If it has
changed again, to bytes that are right for this receiver alone, a right flow that can never fit gives `data_lost` where `unavailable` would do. More room ends that.

**Tests.** `flows_of_a_source_that_has_outgrown_the_quota_are_reported_lost` in `crates/protocol/tests/control/room.rs`, and the six after it. `damaged_flow_of_outgrown_source_is_never_lost.py` runs on real daemons. There a source that was rewritten twice gave
the two errors by turns, as the timing fell, so no script shows it reliably.
