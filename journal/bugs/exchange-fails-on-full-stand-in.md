# `finish` failed a shuffle on a full stand-in, beside empty hosts

**Found by** the tester of the Python client.

**How it showed.** The coflow failed with `no_space`.

**Cause.** A refused reroute fails its coflow, and the stand-in was chosen with no look at its room.

**Fix.** Each candidate is first asked with a submission of that size, which is then released. The size is the lost host's share of the flows, since no call gives its bytes. So partitions far above the average can still meet a full host.

**Test.** `python/exchange_fails_on_full_stand_in.py`.
