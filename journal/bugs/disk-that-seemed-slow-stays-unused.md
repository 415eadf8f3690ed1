# A disk that had once seemed slow could stay unused

**Found by** work on the store's fixes, when `a_disk_whose_writes_prove_slow_gets_no_more_flows` failed by chance on a busy machine.

**Cause.** A write of 64 KiB or more times a disk, but a slow disk took as a sample only a full batch, of 128 KiB or more. Under writes between those sizes, one late thread left a fast disk out for good.
The failing run's output was not kept, so that this was its cause is inferred.

**Fix.** Any batch that would be timed can be a sample.

**Cost.** Under such writes, one now and then goes to a disk that really is slow.

**Test.** `a_disk_that_only_seemed_slow_gets_flows_again`.
