# Groups that wait for dead keepers pass for overload

**Found by** CI, before any release had it: `wrong/upgrade_beside_dead_hosts.py` failed in 4 runs of 6.

**How it showed.** While groups waited for dead hosts, repeats of old IDs got `overloaded`, in place of `unavailable` and its advice.

**Cause.** The [new limit](../overload-of-many-hosts.md) took a draft that waited for promises as a sign of load, unless a keeper was silent.
But a keeper that cannot vote yet acknowledges the request and puts it off, so it is not silent. Three such drafts made a jam everywhere.

**Fix.** A wait for keepers alone shows load only once it ends in a late admission. Busy keepers admit some all the time, and those that cannot vote admit none.
That alone refused none of a flood so heavy that nothing ended, of which 18,915 in 20,000 had been refused. So such waits also count while the link is strained and 256 are under way.
A transit shows nothing, and stops counting, once its request for promises has to be repeated, or a member or an awaited keeper restarts.

The manual also said that no call on an admitted coflow is refused for overload. A repeated submission can be, since finding its record is the work that is refused. It now says so.

**Left open.** Keepers that put off several new IDs for over half a second, and vote before the request is repeated, look like a slow disk. A mark on the promise would tell the two apart.

**Tests.** In `control/overload.rs`: `coflows_that_wait_for_dead_or_restarting_keepers_are_no_flood`, `nor_are_those_whose_keepers_run_but_cannot_vote` and `a_flood_that_waits_only_for_busy_keepers_is_limited`.
