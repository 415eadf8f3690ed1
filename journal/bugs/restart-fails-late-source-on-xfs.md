# A restarted sender failed sound late sources on XFS

**Found by** the tester of the fixes to sources.

**How it showed.** After a clean restart, each late source that was synced or empty failed with `source_missing`, though it was made long after the restart.

**Cause.** Our [proof for a missed call](../bytes-of-the-call.md) took every source of a call from before the restart for unwatched.

**Fix.** A late source that the sender saw appear needs no such proof, since hearing the call would have told it no more. Where the mount has no name the proof stays, because nothing else would show a power cut.

**Test.** `stopping/restart_fails_late_source_on_xfs.py`.
