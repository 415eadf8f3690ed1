# A large manifest on its way to a host hid the owner's first wait there

**Found by** tests of the leases. 0.3.0 has it too.

**How it showed.** With no fault, on links of 0.1 Gbit/s, a manifest of 22 MB was on its way to a host. The owner submitted 128 coflows elsewhere with leases of 1 s, and waited for each at that host. Up to 6 waits ended `lease_expired`.

**Cause.** The host asks a keeper who the steward is, and the keeper's redirect queues behind the manifest. The keeper tells the steward nothing, and answers its roll call at once.

**Fix.** The keeper notes where each redirect of a call that would renew is in its link (`control/redirects.rs`). While one is unacknowledged, it renews the lease ahead of its answer to a roll call. No format changes.

**Cost.** A map entry for each such redirect. A caller's host that dies with one under way delays the lapse by up to the host timeout and a lease.

**Left.** With the fix, the script failed once, on a machine that was also compiling: 1 wait of 128 in one try. Seven runs of a build with tracing then passed, four of them sharing four cores, so the cause is not known.
In those, up to 585 ms passed between a submission and the wait's first message. So the wait may simply have begun after its lease of 1 s. Or the host may have acknowledged the redirect, and then been slow to act on it.

Both, and a first call that tries a dead keeper, were ended by [a roll call of every host](lease-lapses-under-unknown-waiter.md), which took the place of this fix.

**Tests.** `leases::a_backlog_from_a_keeper_hides_no_first_wait` fails without the fix. So does `inbound_backlog_hides_first_wait.py`, which requires all 640 of its waits to end `running`.
On 0.3.0 it failed in two runs of two, with 6 and 2 waits of the first 128 expired. On `7186010a` it passed in two of two: that build has the fix above, and lacks only the roll call of every host, which the Rust tests guard.
