# After 24.8 days, a restarted host's era passed for the older one

**Found by** a design review.

**How it showed.** Only in a test. All hosts took the restarted host's era, so calls under way lost their ages, and a doubted source could fail.

**Cause.** Eras are readings of 32 bits, and were compared by the sign of their difference.

**Fix.** They are compared by how long ago they began. That wraps too, but the cluster's era then looks younger only while its age, modulo 49.7 days, is below that of a host that has yet to hear any peer. It costs ages and no right answer. Wider readings would add two bytes to every control datagram.

**Test.** `a_restarted_host_tells_an_age_only_once_it_has_heard_a_peer_that_ran_on`.

**Since then,** eras have moved to a [steady clock](../lost-pages.md), and carry their seniority across a wrap.
