# An undeclared batch took another's reserved room

**Found by** the tester of batches.

**How it showed.** A late batch had reserved 14 MiB of a quota of 20 MB. An undeclared one of 8 MiB was saved in that room, and the first failed.

**Cause.** There were two. The transport's allowance was the coflow's whole charge, so any batch could use what another had reserved. And a receiver that was short failed its largest batch, whether or not that one needed more. A fix of the second alone did not pass the test.

**Fix.** An open independent coflow's allowance covers only the reserved bytes that have been offered. So each declared flow asks the member, as an undeclared one does, before the next poll. That cost was not timed.
The batch that fails is the one with the most offered bytes that no reservation covers. The next is chosen only once the transport has forgotten that one's offers, or else it would fail at once. Size still decides when the reservations themselves cannot be kept: the disk has shrunk, or a share that could not be refused passes the quota.

**Test.** `hangs/undeclared_batch_takes_reserved_room.py`.
