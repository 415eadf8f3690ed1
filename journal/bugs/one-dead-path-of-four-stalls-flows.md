# One dead path of four stalled flows for seconds

**Found by** tests of the transport.

**How it showed.** The worst of eight pairs had 0 to 21% of its link, with standstills of up to 3 s.

**Cause.** Data learnt its dead stripes, but messages took eight ports in turn for as long as the path was dead. Both eager pings could fall in dead spells.

**Fix.** Messages to a peer keep to one port (`seal/way.rs`). A ping or a repeat, and the answer to one, begins a trial of that port. The peer echoes the trial's number in four bits of the envelope that messages did not use, and a port is left only if it went unheard. Each retry also goes from two other ports, so that it comes either way. Those copies have a budget, or they would treble the repeats of an overload. A peer of 0.3.0 echoes nothing, and every retry to it moves the port. In eight runs pairs had 89 to 95%, and stood still for at most 0.2 s.

**What failed.** At first every retry moved both ends, with no echo. On a quiet machine pairs had 79 to 87%. On a busy one, 6 of 11 runs had standstills of 1.2 to 7.5 s. One lost message lets several grants lapse, each brings a ping, and each ping lands on a dead port 44% of the time, so the moving kept itself going: 297 pings in 15 s.

**Test.** The script `one_dead_path_of_four_stalls_flows.py`, `both_ends_find_ports_that_work_and_keep_them_through_any_retries` and `only_a_repeat_and_its_acknowledgement_are_retries`.
