# Removing the awaited hosts lets a replacement vote beside its old machine

**Found by** tests of the fix for replaced racks. **Not fixed.** 0.3.0 has it too.

**How it shows.** Two racks of three are cut off and look dead. One is replaced, and its new machines [wait](paused-host-revives-replaced-rack.md) for the other. The operator removes that one, as the warning advised.
All 12 open coflows then end `complete` on one side and `cancelled` on the other. Three hosts and one replacement give the same. It passes if the old machines are stopped, or if nothing is removed.

**Cause,** by reading. `Vigil::awaited` and `is_over` see only the present list. Older coflows count their quorums under the previous one, where the removed hosts and the old machines still have one.

**Why it stays.** It was found too late to build and test a fix. The one to try counts hosts that have left the list in `could_be_quorum`. A new machine that starts after the removal never saw them, so its peers would have to tell it
the previous list before it makes a session. The warning and the manual now say to stop the old machines first, which is no fix.

**Test.** `removal_ends_vigil.py` is expected to fail.
