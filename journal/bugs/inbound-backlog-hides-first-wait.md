# A large manifest on its way to a host hid the owner's first wait there

**Found by** the tester of the leases. 0.3.0 has it too.

**How it showed.** With no fault, on links of 0.1 Gbit/s, a manifest of 22 MB was on its way to a host. The owner submitted 128 coflows elsewhere with leases of 1 s, and waited for each at that host. Up to 6 waits ended `lease_expired`.

**Cause.** The host asks a keeper who the steward is, and the keeper's redirect queues behind the manifest. The keeper tells the steward nothing, and answers its roll call at once.

**Fix.** None yet.

**Test.** `inbound_backlog_hides_first_wait.py`, which is expected to fail.
