# Appends failed a flow whose own bytes never changed

**Found by** tests of sources.

**How it showed.** A flow was the first 200 MiB of a log, to which another program added a line every 10 ms. The coflow failed with `source_changed`. 0.3.0 completed it.

**Cause.** [A check](half-written-source-completes.md) required the file's old length between its two passes, and every pass was slower than the appender.

**Fix.** A file may grow during a check if all the source's extents have lengths. The passes must still agree, with no writer between them.

**Test.** The script `appended_log_fails_unchanged_extent.py`.
