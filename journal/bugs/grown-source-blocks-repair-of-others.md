# One grown source blocked the repair of all other flows

**Found by** tests of the bytes. A source's name was reused for a file larger than the receiver's store. After the loss of that disk, a flow whose own
source was unchanged answered `no_space` for good.

**Cause.** Room is given to a coflow's offers all together, and the offer that could never fit was never dropped.

**Fix.** After the verdict, offers that their senders doubt must fit like new bytes. The largest are turned away until the rest do, and their senders are told.

**What failed.** Offering only proven bytes would have turned a read that works, of a source that changed in other partitions, into `data_lost`. Refusing
every changed source of one flow at its sender broke fourteen tests of rival copies, which it left with no way to reach those rules. It now applies only once
the receiver has turned the flow away.

**Cost.** The first read of a flow whose source has outgrown the room gives `unavailable`. The next gives `data_lost` if the source has only that flow. With
more, nobody can tell without fetching it, and it stays `unavailable`.

**Test.** `grown_source_blocks_repair_of_others.py`.
