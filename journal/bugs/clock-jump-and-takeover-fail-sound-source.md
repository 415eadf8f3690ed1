# A clock's jump and a takeover failed a sound source

**Found by** `checks.local --only shift_clock,kill`, just after [the sentinel](../lost-pages.md) came.

**How it showed.** An untouched, unbound source failed with `source_changed`.

**Cause.** The jump ended the logical clock's era, so the next steward could not tell the call's age. The proofs that the sentinel replaced had then gone by the file's birth.

**Fix.** Calls are dated by a steady clock that heeds no wall clock.

**Test.** `stopping/clock_jump_and_takeover_fail_sound_source`.
