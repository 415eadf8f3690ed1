# `ready` could answer just before its source had a sum

**Found by** a run of the fault scripts on a starved machine.

**How it showed.** An append straight after `ready` failed one coflow of three with `source_changed`.

**Cause.** By reading: the opener let the call go, and only then reported the digests. A sending thread could see the append in between.

**Fix.** The call is held until the report has been made.

**Test.** `stopping/append_after_ready_fails_late_source.py`, which showed it once. No test forces that order.
