# A reboot makes a stale `witness` file count again

**Found by** the tester of the fixes to copies and membership.

**How it showed.** A cluster went back to 0.5.0 and its backups. One host's socket's directory was emptied, as by a reboot, before its next upgrade. It had not caught up after 15 s.

**Cause,** by the tester's reading. It is what [the earlier fix](stale-witness-bars-second-upgrade.md) left. `is_outdated` needs `SOCKET.holds`, which is on tmpfs, while the file in `$STATE_DIRECTORY` lasts.

**Fix.** `$STATE_DIRECTORY` has a tripwire of its own. A start of 0.5.0 removes the marker of the mount point `/` there, and never heeds it. This release makes that file before it writes the witness, and keeps it. A witness without it does not count.

To mark the journals instead would not tell a backup from 0.5.0 that has run since from one that was just put back.

**Test.** `reboot_revives_stale_witness.py`.
