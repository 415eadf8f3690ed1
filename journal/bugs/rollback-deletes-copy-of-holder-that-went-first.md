# A rollback deletes the last copy on a holder that went back first (open)

**Found by** the tester of the fixes to copies and membership.

**How it showed.** A second copy's host was rolled back. The receiver then died, and was rerouted to a host that was down. Once the steward ran 0.5.0 too, the copy was deleted, and the read gave `host_lost`.

**Cause,** by the tester's reading. It is a gap in [the earlier fix](rollback-deletes-retired-copy.md). Only a holder with this release stores a retired copy under another ID. The steward retires one on 0.5.0 all the same, which hides it from the next, older steward.

**Considered, and not built.** The steward could refuse a reroute with `unavailable` if it would retire a lot's last saved copy on a host with 0.5.0. But it cannot tell a rollback from an upgrade. So in each upgrade one dead receiver would fail a coflow with two copies, which 0.5.0 reroutes.
Nor would that close the gap: clients repeat an `unavailable` call, and a steward with 0.5.0 takes it and deletes the copy itself.

**Fix to try.** Hold such a reroute until the copy has been copied to a host with this release.

**Test.** `rollback_deletes_copy_of_holder_that_went_first.py`, which is expected to fail.
