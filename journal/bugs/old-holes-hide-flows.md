# Flows that 0.3.0 had punched around or compacted were lost with the journal

**Found by** work on [the fix for damaged journals](damaged-journal-deletes-flows.md).

**How it showed.** A host was upgraded from 0.3.0, and later lost its journal. Its older flows were kept on the disk, and gave `data_lost`.

**Cause.** 0.3.0 punched out the headers that lead from frame to frame, and its compactions wrote no list of what they moved.

**Fix.** The first start after 0.3.0, which it knows by the lack of `key-` files, offers every segment with a hole or with such moved bytes for compaction. What that writes describes itself.
To walk each segment's headers would have been exact, but could add minutes to a start on a spinning disk.

**Cost.** Those segments' live bytes are read and written once more after the upgrade, by one writer at a time.

**What has no fix.** A journal that is lost before that is done, as in the stop for the upgrade. Nothing else names the moved bytes, or those of a frame whose table was punched.
A search for headers could find the other frames, but would let a flow's own bytes pass for one, and so for another tenant's flow.
To wait or to refuse the start would not help either: no disk can return with those names, the bytes are kept already, and the host's other flows could not be read meanwhile. This is from reading the code, and nothing was built.

**Tests.** `old_holes_hide_flows.py`, and `what_lies_behind_an_old_hole_is_moved_at_the_upgrade_and_then_needs_no_journal`. `old_holes_hide_flows_at_upgrade.py` has the [safe default](../old-disks.md) for a journal that is lost first.
