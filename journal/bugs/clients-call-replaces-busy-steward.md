# A client's call replaced a steward that was only busy

**Found by** a tester of the limits, by reading, after a steward on a slow link had its stage admitted two or three times.

**Cause.** A host that found its call's steward silent for a second asked a keeper, and that keeper took over at once. Only a member's call said that the silence was recent.

**Fix.** Every call says so. The keeper then probes the steward, and sends the caller back for as long as the steward answers. After a third of the call's timeout the caller has its way, since it may be cut off from the steward alone.

**A wrong guess.** The keeper first waited until it too found the steward silent. A watcher then heard of a dead steward later than the 2 s that its test allows. Now a probe that misses two repeats is enough.

**Test.** `a_clients_call_replaces_no_steward_that_the_keepers_hear`, in Rust.
