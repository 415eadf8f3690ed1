# An old `witness` file kept upgraded hosts from voting

**Found by** the second tester of the operator's tools.

**How it showed.** A cluster was upgraded, moved votes, and went back to 0.5.0 and its backups. At the next upgrade no host voted again.

**Cause.** 0.5.0 records no restore, so the file went on naming moves that the chain would never have.

**Fix.** An answer from the root overrules the file. A host that is behind does not vote, so that root runs without it. There is no such root among one or two stable hosts, or if the upgrade follows the restore at once, as in the tester's own script. Then the warning's `restore accept` is needed.

**Tests.** `stale_witness_bars_second_upgrade.py`.
