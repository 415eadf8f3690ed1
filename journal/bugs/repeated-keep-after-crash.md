# A `keep` that is repeated after a crash fails

**Found by** the testers of the data path and of batches.

**How it showed.** A repeat with an unchanged file gave `conflict`, which 0.5.0 did not. And after a second crash during a `keep` of bytes, the batch failed before the repeat could come.

**Cause.** The new comparison of a repeat's files took a digest that was not yet known for a different one. And a body that had a sum was taken to be saved, though any second opening gives it one.

**Fix.** The store is asked for a digest that the engine lacks. A body is awaited until the steward says that its batch has a fate.

**Cost.** Lost bytes that were handed over are denied one call later.

**Tests.** `repeated_keep_conflicts_after_crash.py`, `second_restart_fails_repeated_keep.py`.
