# `rekey` made a key unreadable to its daemon

**Found by** tests of the operator's tools.

**How it showed.** Keys of root's, which the daemon read by its group, had mode 600 after `rekey add`. Every reload was refused, and a stopped host did not start.

**Cause.** The new file kept the old one's owner and group, but not its mode.

**Fix.** A key file of root's keeps its mode, if the daemon would accept that. Any other gets 600.

**Test.** The script `rekey_locks_daemon_out_of_its_key.py`.
