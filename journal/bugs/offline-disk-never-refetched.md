# An offline disk's flows were never fetched again

**Found by** tests of the store.

**How it showed.** A disk failed all I/O with `ENODEV`. Its flows gave `unavailable` without end, though their sources were intact.

**Cause.** Five error numbers counted as a lost copy, and all others as passing.

**Fix.** The list is now of those that pass: a shortage of memory or descriptors, an interruption, and a wrong mode or link. A refetch deletes nothing before its replacement is proved, so that is the safe side. What recovery takes for a bad sector is unchanged.

**Tests.** `offline_disk_never_refetched.py`, and `a_copy_on_a_disk_that_is_offline_is_to_be_fetched_again`.
