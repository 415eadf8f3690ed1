# A coflow's turns went to its dead receiver

**Found by** tests of the transport.

**How it showed.** Its flow to a live host moved nothing for 11 s, where the bound was 0.7 s.

**Cause.** A turn took the coflow's first waiting flow, and only set it aside if its peer was silent. A receiver did the same with a dead sender's flows, and a sender with those of a hung source.

**Fix.** A turn goes to the best flow whose peer answers, and flows that are only set aside do not use it up. The longest wait is now 0.3 s.

**What is left.** A peer that is not yet known to be dead still costs one turn.

`Reserve::close` also looked at every coflow that waited for a silent peer, which made closing many of them quadratic. It now looks only at its own.

**Test.** The script `turns_spent_on_dead_receiver.py`, and `a_turn_is_not_spent_on_a_dead_peer_or_a_hung_source` in `transport/tests/starving.rs`.
