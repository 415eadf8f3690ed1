# The upgrade of a sender fails its running coflow

**Found by** the tester of the fixes to batches and sources.

**How it showed.** An unsynced file that was being sent gave `source_changed` once its sender was upgraded.

**Cause,** by reading. 0.5.0 stores no sum at the call. So the upgraded sender must give our proofs for a missed call, and the stricter rule on directories fails them in any busy one.

**Fix.** The record of the mounts shows when a daemon has followed one of 0.5.0. A call from before then is refused only on a sign of a change: the file's status, a rename, a link or a mount. Busy directories, access times on tmpfs and writebacks that nothing counts do not refuse it.
No proof was to be had, since nobody has a sum of the unsent bytes.

**Cost.** Those calls keep 0.5.0's blind spots. [The manual](../../docs/upgrades.md) promises no fix before the upgrade has ended. A restart of the machine loses the record, and the full rules then apply.

**Tests.** `upgrade_of_sender_fails_running_coflow.py`.
