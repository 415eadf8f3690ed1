# A start waited for a journal that was in a listed directory

**Found by** tests of [the fix for older disks](older-disk-hides-moved-journal.md), which caused it.

**How it showed.** A lone host moved from a to b, was started on a, and then on both. Its open coflow answered `unavailable`, and the error asked for files that were there.

**Cause.** Only a directory with more starts than a ended the wait.

**Fix.** A directory that takes up a carried journal leaves a `took-` file with that stop's tag. Listed beside the other, it ends that wait, and its own stops count instead.

**Cost.** One empty file stays for each move. They did not [go along with a further move](twice-moved-journal-is-awaited.md) at first.

**Test.** `listed_journal_is_awaited.py`.
