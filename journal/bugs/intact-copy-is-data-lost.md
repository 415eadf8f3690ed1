# Intact flows gave `data_lost`, because another flow was lost

**Found by** tests of bytes. All hosts restarted once before the verdict. After it the sources were deleted, and the receiver lost one of two disks. None of
the flows on the other disk could be read.

**Cause.** A second opening marks the verdict as `revised`, so copies that are found on a disk need proof. With the sources gone the only proof was the sum of all the
receiver's flows.

**Fix.** `revised` stays, as it guards against an old disk. In such a coflow, or one with a stand-in, a receiver is told the verdict at once, and stores the terms of its
sum as an addition to its record. After a restart the list is checked against the verdict's sum, and then proves each copy alone. A flow that was read before the verdict is also
proved by its [reading](read-flow-comes-back-changed.md).

That left out a receiver which is down at the verdict, so the list is [now stored before it](receiver-down-at-verdict-loses-intact-copies.md).

**Cost.** In those coflows, 16 bytes a flow on the receiver's disk and in its memory, and about 50 more in memory after a restart.

**Tests.** `intact_copy_is_data_lost.py`, and `a_copy_is_proved_alone_when_another_and_every_source_are_gone`.
