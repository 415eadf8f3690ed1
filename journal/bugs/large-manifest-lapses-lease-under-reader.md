# Another client's large manifest lapsed a lease under a reader

**Found by** tests of the core. 0.3.0 has it too.

**How it showed.** With no fault, a manifest of 22 MB was submitted at a host where a complete coflow was being read under a lease of 3 s. The read broke, and the flows were deleted. A waiter fared the same.

**Cause.** Renewals wait in the one ordered stream to the steward. The steward's proof needed only a quorum, which the other keepers gave. Nothing showed that the owner's own host could be heard.

**Fix.** A lapse takes a roll call (`steward/roll_call.rs`) of the receivers, the hosts where the owner has called, the keepers, and any host that is in mid-message to the steward. Each host first sends any renewal that it owes, and any call that is still looking for the steward.
Its answer follows those in the stream. The question is `Check` and the answer `Vacant`, so a host of 0.3.0 answers too, behind the renewals that it has already sent.

The same mistake was in other places. A backlog in the other direction held up the owner's answer while the lease ran, so it now starts once that is acknowledged. And a read that began and ended while a renewal was under way renewed nothing.
After a takeover, a short lease ended before the waiter's host had found the new steward. No lease now lapses within 6 s of a takeover.

A lane of their own for renewals would need another link header, and would not help with a cut.

**Cost.** A message each way for each host that is asked. A dead receiver or caller's host delays a lapse by up to the host timeout, or by that and a lease if its last answer was undelivered.

**Left.** A host that is lost holds no lease, or a dead one would hold it for ever. The steward cannot know of an owner's first call at any other host. So such a call avoids a keeper with over 1 MiB queued, which
fails only if all six have as much and the steward has none, or if a shorter queue outlasts the lease. The only full cure was [a roll call of every host](lease-lapses-under-unknown-waiter.md), which came later.
A delay of an answer that ends before the first look, an eighth of the lease later, is not seen. The lease then counts from when the answer was sent.

**Tests.** `large_manifest_lapses_lease_under_reader.py`, and in `leases::`: `a_backlog_hides_no_waiter_at_a_host_where_the_owner_has_not_called_before`,
`a_backlog_toward_the_steward_lapses_no_lease_under_a_reader_or_a_waiter`,
`a_lease_starts_when_its_answer_has_come_through_a_backlog`, `a_new_steward_gives_a_waiter_time_to_find_it` and `a_reader_that_is_cut_off_keeps_the_lease_until_its_host_is_lost`.
