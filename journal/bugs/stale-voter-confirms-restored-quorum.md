# A host that had missed the growth confirmed restored ones

**Found by** the second tester of the operator's tools.

**How it showed.** One of three founders was off while the cluster grew. The other two were restored, and it confirmed them. They denied a complete coflow and gave it a second verdict. With six founders the fork lasted.

**Cause.** Any one stable host with the same chain was enough. The fix for transient hosts had removed one case of that, and not the mistake.

**Fix.** One of every quorum of the root must be sound and have the same chain. A draft that only required the peer to vote in the root would not have stopped this.
Empty disks in place of the copies still do it, as `control/going_back.rs` shows.

**Cost.** If a quorum of the root's voters is restored, the cluster waits for `restore accept`, even if the others ran throughout. To the restored hosts, a peer that was cut off during a growth looks the same.
So `restored_hosts_ignore_transient_peer.py` asked for what forks a cluster, and now checks the wait and its end.

**Tests.** `stale_stable_host_confirms_restore.py`, `restored_hosts_wait_beside_transient_peer.py`, `control/lone.rs`.
