# A wait that ended in trouble or failure left half the lease

**Found by** tests of the core. Nine seconds after such an answer, under a lease of twelve, saved flows were gone.

**Cause.** A call renewed the lease when it came, and a wait is held for up to half the lease.

**Fix.** The lease does not run while any call that renews it is held. Our first version of that rule left out waits, since one may outlast its client.

**Cost.** A client that vanishes in a wait has its lease run up to 10 s long.

**Tests.** `lease_runs_short_after_wait.py`, and `a_wait_that_ends_in_trouble_leaves_the_whole_lease`.
