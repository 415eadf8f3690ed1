# A power cut just after the founding stopped the cluster

**Found by** CI.

**How it showed.** Nine founders were killed as soon as they had caught up, and eight were started. Those did not catch up in 60 s. With a limit of 8 s, 13 of 28 runs showed it, and none of 15 that waited 2 s before the kill.

**Cause.** An empty disk has a record that says so, until the root confirms its chain. Nothing waited for that record's removal, so it was synced only with the next vote, or up to 2 s later.
`tagflow_handovers_left` was 0 meanwhile. The same held for any host that joined, and for an operator's acceptance of a restore.

**Fix.** Those writes are synced at once. The gauge, and a new founder's API, wait for them. That costs one sync at a first start.

**Tests.** `a_founder_that_says_it_has_met_the_others_or_caught_up_has_stored_that`. The simulated disks had kept every write at a kill, and can now lose the unsynced ones.
`nine_hosts_take_coflows_after_power_cut.py` again cuts the power at once, and passed 18 runs of 18.
