# Without leases, an appended spill file failed its coflow if its call was missed

**Found by** tests of the fixes to sources. **Not fixed.** A regression from `e9a84bd2`.

**How it showed.** The daemons had no lease on the producer's files. A batch named a finished extent while the producer went on appending. It failed with `source_changed` if the sender was paused for the call, and with no fault
if the steward was of 0.3.0. That release completes both.

**Cause.** [The comparison of times](unseen-writer-mixes-versions.md) took an append for a rewrite.

**What was tried.** `3bd2c528` let a file that has grown count as not moved, if the source's extents all have lengths. Both scripts passed. But an append then hid a write inside the extents, where the digest is late and the writer
has stopped half-way when the first pass gets there. `append_hides_unseen_writer.py` completed with mixed bytes. Length and time are the same with and without that write, so no rule on them keeps both, and two passes agree.

**Why it stays.** A wrong byte is worse than a false failure, so that commit's code was undone. The changelog has the upgrade step: give the daemon `CAP_LEASE`, or declare the `crc32c`.

**Tests.** `appended_spill_fails_when_call_is_missed.py` and `appended_spill_fails_in_upgrade.py` showed it. `append_hides_unseen_writer.py` guards the other side.

**Since then** a file is [sent only on proof](../proved-sources.md), which says what became of this.
