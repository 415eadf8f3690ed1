# A file whose writeback had failed before its call was sent as zeros

**Found by** work on sources.

**How it showed.** On XFS the file had its blocks, and none was written. The coflow completed with zeros.

**Cause.** Unwritten blocks were excused during a call, since sparse and preallocated files have them too.

**Fix.** XFS flags a file that was preallocated, and otherwise leaves spare blocks only after written ones. So an unwritten first block with no flag now refuses the source. Other such failures leave [a file that could be sound](../bytes-of-the-call.md#what-no-reader-can-tell).

**Test.** `bytes/unwritten_first_block_sends_zeros.py`.
