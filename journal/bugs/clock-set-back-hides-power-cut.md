# A clock that was further back after a power cut hid the cut

**Found by** the tester of the path of a byte.

**How it showed.** Unsynced files completed empty, or as zeros.

**Cause.** A birth in the future counted as now, so the file seemed later than its mount.

**Fix.** [One rule](../lost-pages.md) replaces the proofs. No file's time is a proof.

**Tests.** `bytes/clock_set_back_hides_power_cut`.
