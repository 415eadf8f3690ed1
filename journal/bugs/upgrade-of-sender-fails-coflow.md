# The upgrade of a sender fails its running coflow

**Found by** the tester of the fixes to batches and sources.

**How it showed.** An unsynced file that was being sent gave `source_changed` once its sender was upgraded.

**Cause,** by reading. 0.5.0 stores no sum at the call. So the upgraded sender must give our proofs for a missed call, and the stricter rule on directories fails them in any busy one.

**Fix.** None has been tried yet.

**Tests.** `upgrade_of_sender_fails_running_coflow.py`, which is expected to fail.
