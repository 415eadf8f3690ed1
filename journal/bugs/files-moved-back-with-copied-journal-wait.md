# A lone host waits for files that have been moved back

**Found by** tests of the last fixes to the store. **Not fixed.** It is a regression from `a5777694`, and loses no data.

**How it shows.** A lone host's files are moved from `a` to `b`. It runs there, and is killed, or `b` takes no new file at its stop. The files are moved back with the manual's copy of the journal. Its older coflows then answer
`unavailable`, also after a restart. It passes with a clean stop on `b`.

**Cause,** by reading. `has_journal` in `carry.rs` needs the `took-` file, or a copy of the journal that has the stop's tag. The first travels only after a clean stop, and the manual's copy is tagged `old`.

**Why it stays.** No fix was tried. Before that commit any fresh copy ended the wait, and [complete coflows answered `not_found`](one-of-two-moved-disks-ends-wait.md), which is worse. The fix to try writes the travelling `took-` file when a journal is taken up, and not at the stop.

**Test.** `files_moved_back_with_copied_journal_wait.py` is expected to fail.

**Later.** Format 4 ended what this leaves open, and replaced the code that it names: [journals name their ancestors](../journals-with-ancestors.md).
