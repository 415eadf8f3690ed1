# The upgrade of a sender fails its running coflow

**Found by** the tester of the fixes to batches and sources.

**How it showed.** An unsynced file that was being sent gave `source_changed` once its sender was upgraded.

**Cause,** by reading. 0.5.0 stores no sum at the call. So the upgraded sender must give our proofs for a missed call, and the stricter rule on directories fails them in any busy one.

**Fix.** The record of the mounts shows when a daemon has followed one of 0.5.0. A source that it had opened, as its note of the mounts shows, is refused only on a sign of a change: the file's status, a rename, a link or a mount. Busy directories and writebacks that nothing counts do not refuse it.
No proof was to be had, since nobody has a sum of the unsent bytes.

At first that held for every call from before the upgrade. A tester then swapped a directory after a call that came while the sender was down, and got its bytes. A source on tmpfs has no such note, so the upgrade can still fail it.

**Cost.** Those calls keep 0.5.0's blind spots. [The manual](../../docs/upgrades.md) promises no fix before the upgrade has ended. A restart of the machine loses the record, and the full rules then apply.

**Tests.** `upgrade_hides_swapped_directory.py` and `upgrade_of_sender_fails_running_coflow.py`.

**Tests of what is left,** expected to fail: `bytes/upgrade_hides_swap_of_opened_source.py` and `stopping/upgrade_of_sender_fails_source_on_tmpfs.py`. Each could be fixed only by the other's fault: a refusal of sound files in busy directories, or trust in a file on tmpfs that a map may have changed.
