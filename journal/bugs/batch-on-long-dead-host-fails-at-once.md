# A batch that named a long-dead host failed its coflow at once

**Found by** tests of the core. The reroute that the batch's answer invited got `host_lost` two seconds later.

**Cause.** The timeout was the link's silence, which runs from the death if the steward watches that host for anything else.

**Fix.** A member's time also counts from when it last came to have work. More work for one that is already awaited does not extend it, and nor does a takeover.

**Cost.** A coflow that names a long-dead host, and is not rerouted, fails after the whole timeout and not after 8 s.

**Tests.** `batch_on_long_dead_host_fails_at_once.py`, and `a_host_that_is_long_dead_has_its_whole_time_from_when_it_is_given_work`.
