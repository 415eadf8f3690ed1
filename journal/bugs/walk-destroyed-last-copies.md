# The walk destroyed last copies, and blamed the daemon

**Found by** the walk of four steps.

**How it showed.** It reported a lost last copy, false answers of `cancelled` and `source_missing`, and a drain that never ended. All four were listed as known issues.

**Cause.** The traces showed that the daemon had done right. In three, a host had been told to drop a copy while its disk was away, after another had read the flows back. The walk kept that copy. It then destroyed the other host as a spare, or brought the dropped flows back.
In the fourth, a reroute failed its coflow while bytes were on their way. The walk counted those as a copy, though the stand-in had never saved them.

**Fix.** The simulated disk that is away loses a ticket's flows when its host discards the ticket, and such bytes are no copy. The first is also stricter: a copy that is dropped too early no longer comes back with its disk.

**Tests.** The walk of four steps. Three of those sequences would now destroy a last copy, so they are not played.
