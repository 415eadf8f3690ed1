# Two disks had a segment of one name, and a move overwrote saved flows

**Found by** tests of the operator's tools.

**How it showed.** A host was stopped while it compacted, and moved from disk a to b. It was later started on a, saved 20 coflows, and had b's segments moved back. `mv` replaced a segment, and all 20 gave `data_lost`.

**Cause.** A compaction's segment is journaled only when it is done. So that file went to b under a number that a's journal took for free.

**Fix.** A start that finds its [journal taken away](start-on-used-disk-before-move-fails-complete.md) begins a new life, which numbers its segments from a random start. To stop compactions before the last commit would have closed only this one way to such a file.

A crash, or a stop of 0.3.0, leaves no sign that the files were moved afterwards. So [every start now skips numbers](second-moved-disk-is-deleted.md).

**Test.** `a_directory_whose_segments_were_moved_away_does_not_take_their_names`. The original script has to catch a compaction, and is too slow to keep.
`move_after_crash_reuses_segment_name.py` has the crash. It needs no compaction: a crash just after any segment's first write leaves its number out of the journal.
