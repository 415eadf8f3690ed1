# A read anywhere idled on a host with little room

**Found by** a tester, as about 40 small flows a second through a megabyte of room.

**Cause.** A short loan declines the offers that do not fit, and asks again soon after its read has spent a flow. If the read's next flow was among those declined, nothing was spent, and the loan idled until its next regular question, 250 ms later.

**What failed.** The first guess was the 100 ms between looks for room. To look whenever the disk's free space grew gained nothing.

**Fix.** A loan that has declined some flows for the sake of others asks again after 20 ms.

| Room, and flows | Flows a second before | After |
|---|---|---|
| 1 MiB, 200 of 50 kB | 48, 51, 50 | 125, 135, 123 |
| 1 MiB, 400 of 10 kB | 431, 427, 589 | 793, 904, 751 |
| 4 MiB, 2,000 of 10 kB | 804, 1,115, 888 | 1,734, 1,794, 1,609 |

Those are alternating runs of a quick build on a busy machine. Later runs gained less: the first case gave 58 to 85 before, and 100 to 128 after. A read of 600 flows of 50 kB gained nothing, at 123 to 142 with or without the fix, and we do not know why that one does not idle.

What is left is by design: a loan holds at most a quarter of the room, and each such wave needs a round of the steward and a sync.

**Test.** `read_anywhere_idles_when_short_of_room.py`, which needs a quiet machine. A test with simulated hosts took the same time without the fix.
