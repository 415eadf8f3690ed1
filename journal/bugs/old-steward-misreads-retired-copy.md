# A steward of 0.5.0 never decided a coflow that had a retired copy

**Found by** the tester of the gate.

**How it showed.** After a rollback, a sealed coflow with two copies stayed `running` among healthy hosts.

**Cause.** The gate's fix had put retired copies in the record's list of copies. 0.5.0 expects one for each lot before the verdict, and waited for one that it never replaced.

**Fix.** Retired copies are written in a field of their own, which 0.5.0 skips. Their holders have them listed again by the next steward of this release.

**What remains.** A steward of 0.5.0 still has a retired copy deleted, as it always did. `rollback_deletes_retired_copy` shows that.

**Tests.** `old_steward_never_decides_after_retired_copy`.
