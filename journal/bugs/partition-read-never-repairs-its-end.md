# A read of a long partition with checksums never started a repair

**Found by** a tester who damaged saved flows.

**How it showed.** If the extent in which the partition ended was damaged, each read gave `unavailable`, though the source was intact.

**Cause.** The frame's checksum is read from that extent first, and that read reported no damage.

**Fix.** It reports damage as any other read does.

**Test.** The script `partition_read_never_repairs_its_end.py`.
