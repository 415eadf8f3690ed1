# A roll call's minute-old answer let a lease lapse under a reader

**Found by** further tests of the leases. It came with [the roll call of every host](lease-lapses-under-unknown-waiter.md).

**How it showed.** A dead bystander kept the roll call open for 60 s. The receiver, which had answered at once, was then cut off for 25 s, and served reads. The flows were deleted under them.

**Cause.** A roll call was judged by how late its last answer was, and not by how old its first was.

**Fix.** If the answers are older than the slack (at most 2.5 s), the steward asks the coflow's members again, until a round is prompt. Lost hosts stay watched, so no round waits for one twice.

To ask every host again would never end in a large cluster, where another has always just died. Only members matter: at any other host a call succeeds only through the steward.

**Cost.** One more round and one more write after a slow roll call. Each member that falls silent in turn adds a host timeout.

**Left.** A read could still begin between its host's last answer and the lapse. That is [fixed too](read-just-before-lapse-does-not-count.md).

**Tests.** `leases::a_read_that_begins_while_the_roll_call_waits_for_a_dead_host_keeps_the_lease` fails without the fix. `a_lease_lapses_though_some_bystander_has_always_just_died` and `…_its_receivers_die_one_after_another` guard the bound.
