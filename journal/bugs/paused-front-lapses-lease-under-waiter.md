# A pause of the host that took the submission lapsed the lease under its waiter

**Found by** tests of the leases. 0.3.0 has it too.

**How it showed.** The owner submitted at a host with no flows, with a lease of 3 s, and waited there. That host was paused or cut off for 16 s. The wait ended `lease_expired`, and a saved flow was deleted.

**Cause.** The hosts where the owner has called are known only to one term. The keeper that took over knew of none, so its roll call did not wait for the old steward's host.

**Fix.** A term that took over waits for the admitting host and the keepers as it does for a receiver: until they answer or are lost. Those are the hosts that become stewards.
A host that is asked also ends any earlier term of its own first, so that its calls go ahead of its answer. Three sweeps over the length of a pause or a cut passed without that step, and a fourth later. It has given way to renewing for every call that the steward lacks,
which also covers a later term. `a_term_that_has_yet_to_hear_of_the_stewards_hides_no_waiter` fails without that.

**Cost.** After a takeover, a dead keeper or admitting host delays a lapse by up to the host timeout.

**Left.** The new term still does not know any other host where the owner called. If that host is cut off while the old steward restarts, the lease can lapse.
That was ended by [a roll call of every host](lease-lapses-under-unknown-waiter.md).

**Tests.** `paused_front_lapses_lease_under_waiter.py`, and in `leases::`: `a_waiter_at_a_steward_that_is_cut_off_keeps_the_lease`, which fails without the fix, and `a_dead_steward_holds_the_lease_only_until_it_is_lost`.
