# One lost host failed an `Exchange` of thousands of maps

**Found by** a tester of the clients.

**How it showed.** With 400 of 4,000 maps lost, their second attempts raised `OverloadedError`, and `run` blamed the tasks.

**Cause.** Each needs a reroute, and the steward takes about four a second for a coflow of that size. The others ran out of patience.

**Fix.** A map waits for its turn until its `timeout`, and first tries the host that it is parked on, since a refused reroute takes a turn too.

**What remains.** The pace is the same, since the steward checks each reroute against the whole log.

**Test.** `exchange_of_many_maps_fails_on_lost_host`.
