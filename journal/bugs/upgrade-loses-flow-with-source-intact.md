# A disk that is replaced during the upgrade from 0.2.0 loses flows whose sources are intact

**Found by** tests of the operator's tools; it was a known limit.

**How it shows.** A coflow with a declared `crc32c` completes under 0.2.0, and its receiver's disk is replaced in the stop for the upgrade. A read gives `data_lost`.

**What was fixed.** Nothing told the operator when a disk could go. `handovers_left` now counts the flows that a host has yet to read back for their digests: `old_formats::a_receiver_is_not_done_until_it_has_read_its_flows`.
We did not count every coflow that lacks its sums, as one that has lost a copy would then shut the gates for good.

**Why the rest has no fix.** For such a source 0.2.0 stored a stamp of its CRC, and no file times. With the copy gone, a length and a CRC-32C are all that is left of the bytes. A file of pages that each end in their own CRC has the same CRC whatever it holds, so
a rewritten source can match both, and `old_formats::a_copy_that_was_lost_before_that_is_not_replaced_by_one_with_its_crc` has one that does. To serve the first is to serve the second.

We considered taking a file whose status-change time is before the coflow's ticket. But that compares two hosts' wall clocks, and a directory or link on the path can be swapped for one with older files, which changes no file's time.

A second look found no way either. The times of the sender's own journal are on its own clock, but show only that the file has not changed since the stop, and it may have been rewritten between the verdict and then.
The declared `crc32c` is the same 32 bits as the stored one.

A third look tried the times of every directory on the path, which a swap by renaming does change. A mount does not, and a clock that was set back gives a rewritten file the very time of an untouched one.
So there are two histories with the same disks, in one of which the file has other bytes. A rule that serves the source in one serves wrong bytes in the other, and no clock may bear on P1.

**Test.** `tests/faults/wrong/upgrade_loses_flow_with_source_intact.py`, which is expected to fail.
