# A lease lapsed under reads at a receiver that had just been relieved

**Found by** a tester of the control plane, on real daemons.

**How it showed.** A receiver was cut off between its last list and its clearance, and went on serving reads under its permit. A flow was gone under 2 s after such a read, with a lease of 12 s.

**Cause.** A relieved receiver counts no flows, and only the hosts of dropped copies were recorded as former holders. So the roll call waited for it only as for a bystander.

**Fix.** A roll call takes one list of the hosts that have or have had flows, which names the relieved too. It says whom to ask, whom to wait for, and whose restart counts. If the record has gone back, that list is every peer, and a large cluster now asks them all.

**Tests.** `leases/lease_lapses_under_relieved_receivers_reads.py`, and `a_receiver_that_is_cut_off_at_any_moment_of_its_relief_is_waited_for` in `control/lapses.rs`.
