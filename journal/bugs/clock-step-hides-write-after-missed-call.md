# A step of the sender's clock hid a write after a missed call

**Found by** reading. It has not been shown on real daemons, since no namespace has a wall clock of its own.

**Cause.** A sender took a call's time to be the present less its age. After a forward step that is later than a write which came between the call and the step.

**Fix.** The wall clock less the uptime changes only in a step. The record of the mounts keeps that difference, and each opening compares it. A call counts as older by all that the clock has gained since.

**Cost.** A step is dated when it is seen. One just before a missed call can fail a sound file that was written in between.

**Test.** `a_step_counts_for_every_call_from_before_it_was_seen` covers the arithmetic alone.
