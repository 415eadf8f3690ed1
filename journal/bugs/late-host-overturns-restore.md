# One host that was not restored undid an accepted restore

**Found by** the tester of the operator's tools.

**How it showed.** All stable hosts were restored and accepted. A transient host was switched on later, and every host took its longer chain: a revoked token was good again, and a new host was unknown. If it ran throughout, the restored hosts heard from it that their groups had moved, and dropped the only records. If it had the very same chain, nobody asked it to confirm them.

**Cause.** Any longer chain of the cluster replaced a host's own, an acceptance left no trace, and word of a move counted whoever brought it.

**Fix.** [The chain records the restore](../going-back.md#an-accepted-restore), hosts on different branches get no session, and a snapshot must extend the chain. A restored host takes word of a move only from a voter. It asks transient hosts too, which confirm it if the root has answered them in their present boot. The cost is that hosts on the old branch need their journals deleted.

**Tests.** `late_host_overturns_accepted_restore.py`, `restore_drops_records_of_moved_groups.py`, `late_host_returns_to_accepted_restore.py` and `restored_hosts_ignore_transient_peer.py`.
