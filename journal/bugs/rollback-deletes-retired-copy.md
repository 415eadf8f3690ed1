# A rollback deleted a failed coflow's last copy

**Found by** the tester of the gate.

**How it showed.** A retired copy served the flow of a rerouted receiver. After a rollback to 0.5.0 it was gone.

**Cause.** 0.5.0 knows no retired copies, and has every unlisted one deleted.

**Fix.** If no holder of a failed coflow has as many flows, the copy is listed as a whole one of the lot that its flows are in now. 0.5.0 keeps and serves that. Its host can also hand it over and leave.

**What remains.** 0.5.0's record has no place for a copy whose flows are now in several lots, or on a host that holds the new lot anyway. Before the verdict such a copy may have an older version, so it cannot count as whole. 0.5.0 deletes those, as it did at every reroute.

**Tests.** `rollback_deletes_retired_copy`, and `rollback_deletes_copy_of_open_coflow` for what remains.
