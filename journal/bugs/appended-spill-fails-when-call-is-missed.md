# Without leases, an appended spill file failed its coflow if its call was missed

**Found by** the tester of the fixes to sources. A regression from `e9a84bd2`.

**How it showed.** The daemons had no lease on the producer's files. A batch named a finished extent while the producer went on appending. It failed with `source_changed` if the sender was paused for the call, and with no fault
if the steward was of 0.3.0. That release completes both.

**Cause.** [The comparison of times](unseen-writer-mixes-versions.md) took an append for a rewrite.

**Fix.** A file that has grown counts as not moved, if the source's extents all have lengths. I added no second pass: the sending is one, and receivers save nothing that disagrees with the first digest.

**Cost.** An append now hides a write inside the extents, where the digest is late and the writer has stopped half-way when the first pass gets there. Length and time are the same with and without that write, so no rule on them
keeps both. 0.3.0 has this too, and the README's row says so. A rewrite with no growth still fails the coflow.

By reading of the code, an append moves the time just before the length. If the only append of a pass is caught between the two, the coflow still fails.

**Tests.** `appended_spill_fails_when_call_is_missed.py` and `appended_spill_fails_in_upgrade.py`. Both failed before the fix. `append_hides_unseen_writer.py` shows the cost, and is expected to fail.
