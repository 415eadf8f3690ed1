# `leave` waited five minutes beside a dead rack

**Found by** the tester of membership.

**How it showed.** Of six hosts in three racks two were dead, and a leaving host still voted in 600 groups after 45 s.

**Cause.** Only silent newcomers counted as holding up a move. Here two old voters denied the four wanted ones a quorum.

**Fix.** Silent hosts that leave the wanted voters no quorum are evicted early too.

**Tests.** `leave_waits_for_dead_rack.py`.
