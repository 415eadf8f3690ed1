# A receiver's restart forgot a read, and the lease ran short

**Found by** the tester of the core. 0.3.0 has it too.

**How it showed.** Under a lease of 48 s the owner read a flow, and that receiver was restarted. A read 45 s after the first gave `released`, and all flows were deleted.

**Cause.** A receiver tells the steward of its readers once in an eighth of the lease, and until then only its memory has the read.

**Fix.** The steward adds that eighth to the lease of a coflow with flows. That needs no state, and covers a receiver that never returns.

To start afresh at a receiver's restart would miss a dead one. And among a thousand receivers, a lease of a day might never end.

**Cost.** Such a lease runs an eighth longer: the default one fails a coflow after 11¼ minutes.

**Left.** A receiver that is cut off for longer than that eighth, serves reads, and stops before the cut ends, has told nobody of them. If it is dead, nobody can know. If it returns, a note on its disk would tell, at the cost of a synced write before such reads. That was not built.

**Tests.** `leases::a_read_renews_the_lease_though_its_host_stops_before_it_says_so` fails without the fix. `a_lease_starts_afresh_however_late_its_steward_loses_the_quorum` and `a_vanished_client_leaves_nothing_and_its_id_expires` now count their times from the later end.
