# A read-only disk with one bad block was removed without a whole segment

**Found by** the tester of the operator's tools.

**How it showed.** A host started without a failing disk. The operator mounted it read-only, and removed it. 57 to 68 of its 100 flows gave `data_lost`, though one was damaged. In one run of six, a removal without `--give-up` succeeded.

**Cause.** On a disk that cannot be written, a mend let one block speak for its segment. It did not take up a segment whose first block was bad, though the disk then counted as read. The same mistake stood beside it: a mend let go of a segment whose last block in use was bad. No removal sees a segment that is on no disk.

**Fix.** A disk that gives any block keeps every segment that it lists. Each flow's own read finds what is damaged.

**Cost.** On a read-only disk, the flows of a wholly unreadable segment are fetched again when they are read, scanned or moved, and no longer at the next mend.

**Tests.** `a_bad_block_of_a_read_only_disk_hides_no_other_flow_from_a_removal`, and the script `read_only_disk_is_removed_without_its_segment.py`.
