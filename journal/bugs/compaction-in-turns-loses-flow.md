# Compaction while disks took turns lost a flow

**Found by** tests of the store.

**How it showed.** A flow lay on two disks. The host ran on each alone, and compacted each time. With both back the flow gave `data_lost`, with all its bytes on the disks.

**Cause.** Each life moved its own half. The index then had the old place of one half, and the returned disk's spare that of the other. Both counted as whole, and only unfinished spares were ever joined.

**Fix.** `spare::repair` gives a whole copy's missing extents their twins from the flow's other copies of the same stamp, and keeps the result as a new spare. A twin has the same offset, length and checksum.
To join whole copies freely had [lost flows before](../several-disks.md#spares), since one may hold two versions for a digest to judge. A substitution cannot change which bytes a copy has.

**Tests.** `tests/faults/wrong/compaction_in_turns_loses_flow.py`, and `a_flow_is_whole_after_its_disks_have_each_compacted_alone`. The script gave up after 8 tries to split a flow over both disks, which on a busy machine
was too few. It now has 60, and freezes a disk at random.
