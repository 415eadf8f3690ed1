# A repeated `leave` never returned

**Found by** the tester who checked a recorded load.

**How it showed.** `leave` was interrupted after the removal, and run again. It said for ever that a coflow needed the host.

**Cause.** The repeat asked for new excuses, which a removed host does not get.

**Fix.** On a draining host that is removed, it only waits for the votes to move.

**Tests.** `repeated_leave_never_returns`.
