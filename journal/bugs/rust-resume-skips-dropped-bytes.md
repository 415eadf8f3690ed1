# A resume in the Rust client was short, with no error

**Found by** tests of the clients.

**How it showed.** `FlowsReader::bytes` failed as the daemon restarted. A resume from `position()` succeeded, and the program had 31.5 of 33.6 MB.

**Cause.** `bytes` moved the position as it gathered, and dropped what it had gathered on an error. A call that was cancelled, as by a timeout, lost bytes in the same way, and so did a cancelled `next_flow` inside a header or an error.

**Fix.** What is gathered stays in the reader until all of it has come, and the position moves only for bytes that were returned.

**Tests.** The script `rust_resume_skips_dropped_bytes.py`, and `a_reader_that_fails_or_is_dropped_loses_no_byte`.
