# One slow sender of many flows stopped a healthy stage

**Found by** tests of the transport.

**How it showed.** Behind its 600 flows the healthy stage had 0.1% of a downlink that was 90% idle.

**Cause.** The search for a flow gave up after 128, and all of those were the limited sender's.

**Fix.** The queue also lists each coflow's flows by peer (`queue/by_peer.rs`), so the search passes a peer in one step and needs no limit. The stage now has 87%.

**Cost.** One more ordered set to keep for each waiting flow. A search takes a step for each better coflow that cannot go, unless no flow can.

**Test.** The script `slow_sender_of_many_flows_idles_downlink.py`, and `a_slow_sender_hides_no_other_behind_its_many_flows_or_coflows` in `transport/tests/starving.rs`.
