# A slow disk of an idle cluster passed for overload

**Found by** the measurements of overload.

**How it showed.** Behind a steady delay of 0.6 s, tiny coflows got `overloaded` at 100 a second.

**Cause.** The [limit](../overload.md) is what ends in a quarter of a second. Under any longer delay it shrinks to its least, whether or not that delay is a queue.

**Fix.** The target rises to 1.5 times the mean time of the last eight transits that began with few under way, and to 1.25 s at most. It falls back once a transit among many takes longer than all of those.
We first let it raise the time at which a limit begins as well. That would have admitted 2.5 s of a flood, so it was taken out.

**Cost.** Under real overload, stages may take up to 1.25 s in place of 0.25 s, until the target falls back.

**A second fix.** If a hundred coflows began before the first had ended, the delay looked like a flood. But a queue lets some out all the time. So a [jam](../overload-of-many-hosts.md) at a few hosts that none has left refuses nothing for 1.25 s, unless the link is strained.
A flood at one host whose disk has all but stopped is now admitted for 1.25 s, where it was for 0.7 s.

**What is left.** A delay of over 1.25 s still passes for overload, for the coflows that name that host. A stage waits for about four syncs, so syncs of 0.6 s on every host are enough: in the simulator they have 76% of `volleys` refused, where the first limit refused 70%. Syncs of 0.2 s have 31% refused, against 33%.
A cap of 5 s still refused 63% and 30%. It would let many hosts fill one real queue to that length, since none of them can see its own part in the delay.

**Tests.** `a_slow_disk_of_an_idle_cluster_is_no_overload`, `nor_is_a_slow_disk_under_hundreds_of_coflows` and `a_limit_ends_once_its_refusals_are_seen_to_shorten_no_delay`. `nor_is_one_that_takes_seconds` is expected to fail.
