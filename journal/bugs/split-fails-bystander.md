# A split failed a coflow that had no flow across it

**Found by** the checker of recorded histories. Six hosts split three and three. Sender and receiver saved every byte on one side, and after the heal
the verdict was `host_lost`, naming the sender.

**Cause.** The steward, on the other side, blamed a silent member without asking whether it had a quorum. Its three keepers accepted the failure, and the
next term had to build on it.

**Fix.** Shortly before a member's time is up the steward keeps a vigil (`steward/blame.rs`): a write, three patiences in which it hears a quorum and
the member stays silent, and a second write. Only then does it blame. The lease's rule, that each write be prompt, was not taken here, since slow disks
would then keep a dead host's coflows undecided for ever.

**Cost.** Two unsynced writes before each `host_lost`, within the same 60 to 66 s.

**Tests.** `split_fails_bystander.py`, and `it_blames_no_member_on_the_far_side_of_a_split`.
