# A bystander that kept restarting stopped leases from lapsing

**Found by** further tests of the leases. It came with [the roll call of every host](lease-lapses-under-unknown-waiter.md).

**How it showed.** With one host in a crash loop, none of 20 abandoned coflows with a lease of 3 s lapsed in 150 s. A rolling restart held them too.

**Cause.** A reset of an awaited host's link renewed the lease, since the question might be lost. Every host was now awaited.

**Fix.** The steward asks that host again. One that is reset again and again, and has not answered within the host timeout, is given up like a silent one. A late answer still costs another lease, but the delay that is excused then doubles, so that ends.

**Cost.** None known. A restart of the coflow's own sender or receiver [still renews](receiver-restart-shortens-lease.md), since it may have forgotten a read.

**Test.** `leases::a_bystander_that_keeps_restarting_holds_no_lease_for_long` fails without the fix.
