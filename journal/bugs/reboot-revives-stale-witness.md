# A reboot makes a stale `witness` file count again (open)

**Found by** the tester of the fixes to copies and membership.

**How it showed.** A cluster went back to 0.5.0 and its backups. One host's socket's directory was emptied, as by a reboot, before its next upgrade. It had not caught up after 15 s.

**Cause,** by the tester's reading. It is what [the earlier fix](stale-witness-bars-second-upgrade.md) left. `is_outdated` needs `SOCKET.holds`, which is on tmpfs, while the file in `$STATE_DIRECTORY` lasts.

**Fix to try.** Have this release mark the journals that it writes, and disregard the witness beside an unmarked journal with records that are later than the witness. A mere restore of an older backup has none, and must still wait.

**Test.** `reboot_revives_stale_witness.py`, which is expected to fail.
