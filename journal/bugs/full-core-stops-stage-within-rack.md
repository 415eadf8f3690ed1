# Coflows that waited for the core stopped a stage within the rack

**Found by** tests of the transport.

**How it showed.** With no fault, 30 coflows across a 4:1 core left a stage between rack-mates 0.1% of a downlink that was 75% idle.

**Cause.** The search gave up after 128 flows that the rack's link held back, and looked at only 16 of each coflow.

**Fix.** That limit now ends only the search for a flow that may cross. The one for a flow within the rack goes on, [by peer](slow-sender-of-many-flows-idles-downlink.md). The stage now has 71%.

**Test.** The script `full_core_stops_stage_within_rack.py`, and `nor_does_it_wait_behind_many_stages_that_do` in the simulator's `stages/racks.rs`.
