# A pause of the host that took the submission lapsed the lease under its waiter

**Found by** the tester of the leases. 0.3.0 has it too.

**How it showed.** The owner submitted at a host with no flows, with a lease of 3 s, and waited there. That host was paused or cut off for 16 s. The wait ended `lease_expired`, and a saved flow was deleted.

**Cause.** The hosts where the owner has called are known only to one term. The keeper that took over knew of none, so its roll call did not wait for the old steward's host.

**Fix.** None yet.

**Test.** `paused_front_lapses_lease_under_waiter.py`, which is expected to fail.
