# An old `witness` file kept upgraded hosts from voting

**Found by** the second tester of the operator's tools.

**How it showed.** A cluster was upgraded, moved votes, and went back to 0.5.0 and its backups. At the next upgrade no host voted again.

**Cause.** 0.5.0 records no restore, so the file went on naming moves that the chain would never have.

**Fix.** An answer from the root overrules the file. A host that is behind does not vote, so that root runs without it. There is no such root among one or two stable hosts, or if the upgrade follows the restore at once, as in the tester's own script.

So the file also does not count once 0.5.0 has run on the host, since that has voted without asking it. 0.5.0 leaves one trace outside the disks: its start removes any file in `SOCKET.holds` that is no hold. The daemon keeps an empty `tripwire` there.
The journal's time of change would not do, as a restore by `cp` renews it. Nor would the word of peers, which may all have gone back too.

That trace goes with the socket's directory at a reboot, so `$STATE_DIRECTORY` has [another](reboot-revives-stale-witness.md).

**Tests.** `stale_witness_bars_second_upgrade.py` and `stale_witness_bars_upgrade_just_after_restore.py`.
