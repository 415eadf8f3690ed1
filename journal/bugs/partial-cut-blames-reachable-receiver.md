# A partial cut failed coflows with no flow across it

**Found by** a tester, before the release. Of 20 hosts, a receiver reached only its sender, and 10 of 72 coflows with other stewards failed as `host_lost`.

**Cause.** [Held repeats](../slow-hosts.md) left one try of a relay in 4 s. Relays were drawn with replacement, and for 15 s from only eight hosts. The last release failed none, but its slowest took 59 s.

**Fix.** The peers that answer, and all hosts, are each taken in turn, up to three of each for one repeat. A list of over 32 hosts still waits for a quarter of the host timeout, and starts with one at a time. Casual messages, and hosts with over 16 silent peers, keep the single draw.

**Cost.** A silent host, dead or slow, gets up to six relayed copies in 4 s from each peer that waits for it. One that has said it is behind gets none. A single bridge among hundreds of hosts may still be missed, unless it is one of a few peers that answer.

**What failed.** With one of each list at first, half of the test's coflows took over 8 s.

**Test.** `the_one_host_that_reaches_a_receiver_is_found_long_before_the_host_timeout`.
