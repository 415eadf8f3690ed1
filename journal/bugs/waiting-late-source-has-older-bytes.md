# A late source that waited for its writer or `ready` completed with older bytes

**Found by** the tester of earlier leads.

**How it showed.** Its writeback failed 3 s after its rename, and `ready` gave 204.

**Cause.** Every failed try moved the time at which the source was last absent, though it had found the file.

**Fix.** [One rule](../lost-pages.md) replaces the proofs. Only a missing file moves that time, and the first try's descriptor is kept.

**Tests.** `bytes/waiting_late_source_completes_with_older_bytes`.
