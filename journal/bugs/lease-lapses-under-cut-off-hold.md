# A lease deleted flows under a hold whose host was cut off

**Found by** a reading of the manual, which admitted it.

**How it showed.** A hold answered `held: true`, its host was paused for over a host timeout, and the flows were released.

**Cause.** Only its own host knew of a hold, so the steward could not tell that host from any other silent one.

**Fix.** If a lease can delete flows, a hold's renewal puts its host and a number in the coflow's record, in the write that the renewal made anyway. A roll call waits for such a host until it answers or is removed. `held: true` follows that write. The host reports the end by the same number, so a late report ends no later hold. Its restart starts the lease afresh, since a daemon answers roll calls before it has read its stored holds.

**Cost.** A coflow whose reader's host dies for good in mid-read stays until it is released or the host is removed. Under such a lease, `PUT .../holds` at a receiver now waits for the keepers, and without them answers `false` after 5 s. A receiver's read of over 5 s makes two calls to the steward, and any other recorded hold one more than before. A steward with 0.5.0 keeps the field and ignores it.

**Tests.** `lease_lapses_under_paused_hosts_hold.py`, which gives `released` under 0.5.0, and `control/holds.rs`.

## Reads at a receiver

**Found by** the author of that fix, who left it open.

**How it showed.** A receiver began a read and was then paused for over a host timeout. All of the coflow's flows were released.

**Cause.** A receiver answers reads with no keeper, and records only those that last. The roll call did without any silent host that had no recorded hold.

**Fix.** If the lapse would delete flows, the roll call waits for every host that may serve them, until it answers or is evicted. A host renews for its reads before it answers, and its restart starts the lease afresh.

**What failed.** We first waited until the host was removed, which saved a read through a cut of 900 s. But each receiver that died for good then kept every abandoned coflow of its own on all hosts, with no bound.

**Cost.** An abandoned coflow with a dead receiver lapses after about five minutes, where it took one. A steward with 0.5.0 does not wait.

**Tests.** `lease_lapses_under_paused_receivers_read.py`, and `a_read_that_a_receiver_serves_during_a_long_cut_renews_the_lease`. Four older tests that expected a lapse beside a silent receiver now wait for its eviction.

## What is left

**An unrecorded read at a receiver that stayed cut off until its eviction** was left too, and is [ended by permits](../lease-permits.md).

**A call at a cut-off host that has none of the flows** (`a_hold_outlasts_a_cut_of_over_a_host_timeout`). Take two runs. In one, that host dies at some time and the owner has gone. In the other, it is cut off at that time and the owner then calls it. Every other host gets the same messages in both, so it deletes in both or in neither. Any host can be that one, so to delete in neither means that no lease lapses while one of 4,000 machines is down. Syncing tells no other host. Refusing is what happens: the call gets no status, no byte and no `held: true`.

**A TCP reader whose connection has broken** [sends what a dead one does](../holds.md#what-cannot-be-mended), so the same argument holds with the client in place of the host. The Python client copies such flows to a file before it yields them.
