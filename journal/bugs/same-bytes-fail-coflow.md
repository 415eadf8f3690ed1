# The same bytes, renamed or copied into place, failed the coflow

**Found by** tests of the bytes that readers get.

**How it showed.** 64 files of one flow were each replaced by a copy, 5 ms apart, and the coflow failed with `source_changed`. So it did when `cp` overwrote one file with its own bytes.

**Cause.** The first rename started a check. A change during an opening was a failure, where a change after one is only a doubt. And `cp` had the file short when the check came.

**Fix.** A change during an opening is `Fault::Passing`: the opening starts again, until the host timeout. A check that finds other bytes or a short file is repeated once with
[`closed`](half-written-source-completes.md), so that the last word is said of a file with no writer.

**Cost.** A source that has really changed is read once more before its coflow fails.

**Test.** The script `same_bytes_fail_coflow.py`, also with `--copy`.
