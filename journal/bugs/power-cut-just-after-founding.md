# A power cut just after the founding stops the cluster

**Found by** CI.

**How it showed.** Nine founders were killed as soon as they had caught up, and eight were started. Those did not catch up in 60 s. With a limit of 8 s, 13 of 28 runs showed it, and none of 15 that waited 2 s before the kill.

**Cause.** Not traced. Probably a host reports that it has caught up before it has stored that.

**Fix.** None has been tried yet.

**Tests.** `power_cut_just_after_founding.py` keeps those steps, and is expected to fail. `nine_hosts_take_coflows_after_power_cut.py` is about the layout, and now waits before its cut.
