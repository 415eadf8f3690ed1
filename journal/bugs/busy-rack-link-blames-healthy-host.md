# A busy rack had a healthy host in another reported slow

**Found by** tests of the clients. Three hosts of one rack sent a stage of low priority to a fourth. A neighbour's stage took their rack's link, and the owner
was told to go on without the receiver.

**Cause.** The search for stragglers blames the host where the flows of idle peers meet, and took senders that wait for their rack's link for idle.

**Fix.** A member's pulse says, as an addition, whether it waits for that link in each direction, and then it does not count as idle. Only `fifo-tiers` keeps such an
account. Under the other policies loss shares a rack's link, and no stage stops altogether.

**Tests.** `busy_rack_link_blames_healthy_host.py`, and `a_receiver_is_not_slow_while_its_senders_wait_for_their_rack`.
The script needs a quiet machine. Under a load of 280 it failed three times with the fix in. In the run that we traced the receiver's disk really was slow, and the rack's link idle.
It passed under a load of 35, with its disks in memory.
