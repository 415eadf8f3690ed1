# A transient host's answer counts as `restore accept`

**Found by** the tester of the fixes to membership.

**How it showed.** A transient host is cut off while a lone founder grows to three voters. The founder is restored from files while the new voters are away. It denied a complete coflow, and gave its ID a second verdict.

**Cause.** [Our own fix](late-host-overturns-restore.md) of a needless wait let a transient host confirm a restored one, if the root had answered it at any time in its boot. That is an old word: it may have missed the growth too.

**Fix.** That part is undone, since the wait was the smaller bug. From a host with no vote, only an operator's acceptance counts.

**Test.** `transient_host_accepts_restore_and_forks.py`.

**Cost.** Restored hosts wait for `restore accept` beside a running transient host, as in 0.5.0. `restored_hosts_ignore_transient_peer.py` is expected to fail again.
