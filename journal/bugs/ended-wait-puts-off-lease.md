# A wait that had ended put off the lease

**Found by** a tester of the control plane, on real daemons.

**How it showed.** After a last call with `wait_ms=50`, a lease of 16 s ran out in 26 s, where 18 were due.

**Cause.** Only a wait that followed a submission or a seal told the steward its deadline. The steward held any other for up to 10 s, and renewed the lease meanwhile.

**Fix.** A status and a follower pass their `wait_ms` on too.

**Tests.** `leases/ended_wait_puts_off_lease.py`, and `a_wait_renews_the_lease_for_no_longer_than_its_caller_waits` in `control/lapses.rs`.
