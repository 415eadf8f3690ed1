# A death just after a pause was noticed late

**Found by** a tester, before the release. A holder paused for 3 s, ran for 50 ms and died. Some of its copies were replaced after 47 s, and not 22.

**Cause.** The pause made it say that it was behind, which [put off its probes](../slow-hosts.md) for 30 s. A dead host cannot take that back.

**Fix.** Its word puts off a probe for no longer than the wait that it tells of, or than it has kept saying so. Probes of a host that stays slow grow rare as before, but by doubling.

**Test.** `a_peer_that_dies_just_after_a_pause_is_probed_in_time`.
