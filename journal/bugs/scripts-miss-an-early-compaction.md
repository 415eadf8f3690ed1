# Two scripts miss a compaction that comes early

**Found by** CI, now and then, on a busy machine.

**How it showed.** `compaction_in_turns_loses_flow` and `failed_coflow_hides_spare_copy` failed with every flow readable, and one disk "not compacted".

**Cause.** Each listed the disk's segments after the daemon had started, and then waited for a new one. In the second turn the coflows are already released, so the daemon compacts by itself soon after its start.
A script that was held up until then listed the result, and waited for a second compaction.

**A wrong guess.** An earlier mend took the scripts to be too early, and made them wait longer. That does nothing for a script that is too late.

**Fix.** The scripts list the segments between the mount and the start.

**Test.** With a sleep of 12 s after the start, the old `compaction_in_turns_loses_flow` fails with `compacted: [True, False]`, and the new one passes. Its `--control` gives `[False, False]`, so a start alone does not count as a compaction.
That this race caused the failures in CI is inferred from the same symptom.

**Cost.** None.
