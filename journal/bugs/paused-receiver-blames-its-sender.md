# A receiver that had been paused gave `host_lost` for a healthy sender

**Found by** the soak, with seed 80006864. A receiver was fetching a complete coflow's flow again, and was paused for longer than the host timeout. When it woke, a read
named the sender as lost, and the flow arrived 6 ms later. In seed 7002660 the receiver had been down.

**Cause.** A sender that cannot reach its receiver tells it so by a detour, [for its readers' sake](cut-link-hangs-read-of-lost-copy.md). It also told one that answered on no path.
That message could only arrive once it had become untrue.

**Fix.** The sender tells only a receiver that answers on some path.

Seed 80001084 looked the same, and was the checker's mistake. The sender was dead and the copy gone, but a reroute that was about to be refused as too late had been recorded, and the
checker took the stand-in for the sender. It now judges a complete flow by the ends that it finally has, so such a stand-in's death excuses nothing either.

**Tests.** `a_receiver_that_was_out_of_reach_does_not_blame_its_sender_when_it_is_back`, and for the checker `a_stand_in_that_came_too_late_is_not_taken_for_the_sender`.
