# The dating of calls failed an older release's unfinished coflow

**Found by** the test of the upgrade from 0.4.0, before any release had it.

**How it showed.** A half-sent coflow did not resume. Its source had been unpacked from an archive, so its status had changed since the call.

**Cause.** A whole submission was dated by its ticket, which every release has. So the new proofs were asked of sources that an older sender had never summed.

**Fix.** Only the date in the log counts, and a call without one is judged as in 0.5.0.

**Test.** `wrong/upgrade_loses_state_of_0_4_0.py`.
