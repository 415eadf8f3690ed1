# One fast clock hung every join

**Found by** the tester of membership.

**How it showed.** A machine neither joined nor exited, and logged that too few hosts answered.

**Cause.** The root's steward found the token expired, the seed did not, and the seed dropped a refusal for which no call waited.

**Fix.** The seed keeps the refusal, and answers the machine's next knock with it.

**Tests.** `one_fast_clock_hangs_every_join.py`.
