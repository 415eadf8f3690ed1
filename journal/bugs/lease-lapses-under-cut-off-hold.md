# A lease deleted flows under a hold whose host was cut off

**Found by** a reading of the manual, which admitted it.

**How it showed.** A hold answered `held: true`, its host was paused for over a host timeout, and the flows were released.

**Cause.** Only its own host knew of a hold, so the steward could not tell that host from any other silent one.

**Fix.** If a lease can delete flows, a hold's renewal puts its host and a number in the coflow's record, in the write that the renewal made anyway. A roll call waits for such a host until it answers or is removed. `held: true` follows that write. The host reports the end by the same number, so a late report ends no later hold. Its restart starts the lease afresh, since a daemon answers roll calls before it has read its stored holds.

**Cost.** A coflow whose reader's host dies for good in mid-read stays until it is released or the host is removed. Under such a lease, `PUT .../holds` at a receiver now waits for the keepers, and without them answers `false` after 5 s. A receiver's read of over 5 s makes two calls to the steward, and any other recorded hold one more than before. A steward with 0.5.0 keeps the field and ignores it.

**Tests.** `lease_lapses_under_paused_hosts_hold.py`, which gives `released` under 0.5.0, and `control/holds.rs`.

**Left.** A read or an unanswered hold that begins during the cut, or at a receiver up to 5 s before it, is known to nobody else (`a_hold_outlasts_a_cut_of_over_a_host_timeout`). We built neither remedy. To refuse such reads saves no byte, since the lease lapses all the same. To wait for every silent host ends all leases in a cluster with one dead machine. A client that needs to be sure takes the hold that is answered.

The same goes for a TCP reader whose connection has broken, [which sends what a dead one does](../holds.md#what-cannot-be-mended). And members that restart or die in turn still delay a lapse: each may have served a read that it could not tell of, and to stop waiting would delete its flows.
