# A sender blamed a long-dead receiver early

**Found by** tests of the members' fixes. A batch named a receiver that had been dead for over a minute, and its sender failed the coflow after 30 s,
before the owner's reroute.

**Cause.** The steward had learnt to count a host's timeout from when it is given work. The sender still went by its link's silence, which runs from the death.

**Fix.** A sender notes when it first finds a silent receiver waiting in this coflow, and counts from then.

A new steward still counts from the death, since it cannot know when the work was given. Counting from the takeover would let a coflow wait for a dead host
for twice the timeout, and for ever if stewards kept changing.

**Cost.** A cut is blamed up to half a timeout later where the sender already watched that host, within the same bound of 150 s.

**Test.** `sender_blames_long_dead_receiver_early.py`.
