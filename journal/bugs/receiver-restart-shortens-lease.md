# A receiver's restart forgot a read, and the lease ran short

**Found by** tests of the core. 0.3.0 has it too.

**How it showed.** Under a lease of 48 s the owner read a flow, and that receiver was restarted. A read 45 s after the first gave `released`, and all flows were deleted.

**Cause.** A receiver tells the steward of its readers once in an eighth of the lease, and until then only its memory has the read.

**Fix.** The steward adds that eighth to the lease of a coflow with flows. That needs no state, and covers a receiver that never returns.

I first thought that enough. But the first read after a quiet time is told at once, and a cut of half a second before the restart lost it, with most of the lease. So the lease also starts afresh whenever a member needs its share again.

**Cost.** Such a lease runs an eighth longer: the default one fails a coflow after 11¼ minutes. A coflow does not lapse while one of its hosts restarts in every lease, as may happen with a thousand hosts and a lease of a day.
A note of reads on the receiver's disk would end that, for a synced write before such reads.

**What has no fix.** A receiver that serves a read while it is cut off, and never returns, has told nobody. To wait for the steward first would end reading with no quorum.

**Tests.** `leases::a_read_renews_the_lease_though_its_host_stops_before_it_says_so` and `so_does_a_read_at_a_host_that_is_cut_off_until_it_restarts` fail without the fix. `a_lease_starts_afresh_however_late_its_steward_loses_the_quorum` and `a_vanished_client_leaves_nothing_and_its_id_expires` now count their times from the later end.
