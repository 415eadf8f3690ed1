# One coflow completed with two versions of one file

**Found by** following up earlier suspicions.

**How it showed.** A file was batch 0 of an open coflow. Once that was saved it was rewritten, and added as batch 1. The coflow completed, and its two receivers had different versions.

**Cause.** A sender closes a source when its flows are acknowledged. Only a read raises a doubt, and there were no more reads.

**Fix.** An opening reports a hash of each file's identity, length and status-change time. A new source that finds one of the coflow's files in another state has all the sources of that file checked,
and other bytes fail the coflow. That also covers batches that take different partitions of a map's output that was replaced in between.

**Cost.** 16 bytes for each path of a coflow on its sender. A program that appends to one file between batches has the earlier batches read again each time.

**What is not fixed.** A delivered source that changes, and that nothing names again, is not seen. Its flows are then one whole version, the one that was submitted, and so is the result if it changes a moment after the verdict. I weighed two ways to see it:

| Way | Why not |
|---|---|
| The sender polls delivered sources | Most senders never hear a verdict, so they would poll until the release. A change just before the verdict still passes |
| The steward asks all senders before each verdict | A round trip and a `stat` of every file, for every coflow. A sender that has finished and died cannot answer, and must not fail the coflow. A change just after the answer still passes |

**Tests.** The script `rewritten_source_completes_with_old_bytes.py`, and `a_later_batch_that_finds_a_file_changed_has_the_delivered_flows_checked`.
