# A lease deleted flows that were held or being read

**Found by** the testers of batches, of the clients' record and of membership.

**How it showed.** With no fault, a coflow was released under a hold that had answered `held: true`: among 25 hosts, for an operator, or just after the hold's end. So it was under a read with `anywhere` whose answer lay in the client's socket, and under a slow read whose flow a drain had moved.

**Cause.** A hold was two mechanisms. On a host with a part in the coflow it was a reader, and renewed. Elsewhere it was only an announced call, which a roll call might find. That misses hosts that are not asked, holds that have just ended, and operators, whose statuses renew nothing. A read had only the first mechanism, which ended with its loan or its copy.

**Fix.** `front/holds.rs` is now the only mechanism, and needs no part in the coflow. A hold renews at the steward in its caller's name, at its start and after each eighth of the lease, which the steward adds to the lease. One that ends while the steward has not heard of it lately stays until it has. `held: true` follows a renewal. A receiver may make that by itself, as it does for a read, so that streams still need no quorum.

A receiver also repeats a renewal that has timed out. That is a precaution: the test of it passes without it.

We first meant to renew at every hold's end too. That would have cost each receiver of a large shuffle a write to the register, for nothing that the added eighth does not give.

Our first version ended a hold when its host's own parts knew of no lease. But a loan of an open coflow counts as decided, so a read with `anywhere` ended a hold beside it, and the default lease failed the coflow (`read_anywhere_ends_hold_on_open_coflow.py`). Only a steward ends a hold now.

**Cost.** A hold, or a read of over 20 ms, at a host without the flows costs one call to the steward, and one more for each eighth of the lease. `PUT .../holds` waits for the first. A status has one more field, the lease. Under a steward of 0.5.0, which does not send it, a hold renews each second.

**Tests.** `control/holds.rs`, and in `tests/faults/leases`: `hold_holds_nothing_among_25_hosts.py`, `lease_lapses_just_after_hold.py`, `operators_hold_holds_nothing.py`, `lease_lapses_under_read_anywhere.py`, `read_anywhere_holds_no_lease_in_socket.py`, `move_ends_slow_reads_hold.py` and `held_is_said_of_nothing.py`.

**Left.** A hold still ended with a host timeout of its host's silence. We took that for unavoidable, and [were wrong](lease-lapses-under-cut-off-hold.md).
