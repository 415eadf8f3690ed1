# A fault script failed by chance, as it killed a founder too soon

**Found by** the work on copies, under load.

**How it showed.** `wrong/reroute_source_ignored.py` failed at its first call, in 127 of 300 runs on a starved machine.

**Cause.** It killed a host as soon as that was healthy, which can be before its first vote. A founder that has never voted holds up clients' own IDs, as the manual says.

**Fix.** The rig's `boot` waits for the founding to end. None of 200 runs then failed.

**Test.** That script.
