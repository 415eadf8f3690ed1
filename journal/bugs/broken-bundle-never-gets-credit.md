# Small flows of unknown size stalled on an idle cluster

**Found by** a tester who paused and restarted hosts under load.

**How it showed.** A receiver was paused while its sender restarted. Afterwards a few coflows stayed `running` for good, with no grant made: 14 in 59 rounds of 300.

**Cause.** A bundle that gets room leaves its coflow's list of held flows at once, and loses its own mark a moment later. A flow that left the bundle in between took over the mark, and went back on the list. Its room had come, so nothing read the list again.

**Fix.** The list is checked against the allowance whenever a flow joins it.

**Tests.** `a_flow_that_leaves_its_bundle_just_as_that_gets_room_has_room_too` makes the race happen, and the script `broken_bundle_never_gets_credit.py` meets it by chance.
