# Raising the host timeout failed a coflow early

**Found by** a test, as a suspicion: after a reload from 3 s to 15 s, a coflow failed with `host_lost` in 10 s.

**Cause.** Silence is counted in ticks, whose length follows the timeout. The ticks so far were read at the new length.

**Fix.** A reload converts each peer's counts.

**Test.** `a_new_host_timeout_does_not_stretch_the_silence_so_far`.
