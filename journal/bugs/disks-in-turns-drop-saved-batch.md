# Disks that took turns dropped a saved batch

**Found by** tests of the operator's tools.

**How it showed.** A lone host took one batch with each of its disks. With both back, the coflow completed with only one.

**Cause.** Of two logs that had forked, the longer or later one was taken, and the other dropped.

**Fix.** A host that [waits for the disk](lone-host-answers-without-its-later-disk.md) cannot fork a log. An operator still can, by taking each disk off the list in turn. The coflow then fails with `host_lost` and that cause. We did not join the logs, as they may give one number to two batches.

**Tests.** `tests/faults/wrong/disks_in_turns_drop_saved_batch.py`, `a_lone_host_takes_a_release_and_fails_a_coflow_whose_logs_have_forked`.
