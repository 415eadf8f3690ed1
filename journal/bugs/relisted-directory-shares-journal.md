# Two directories shared one journal

**Found by** tests of the operator's tools.

**How it showed.** Segments were moved to a new directory on the same file system, and the old one was later listed again. The next start found the journal corrupt, and forgot complete coflows.

**Cause.** The carried journal is a pair of hard links, which the new directory renamed into place. Both directories then wrote to the same two files.

**Fix.** A carried journal is [only read](segments-moved-back-lose-coflows.md).

**Tests.** `relisted_directory_shares_journal.py`, and `it_outranks_the_one_that_an_earlier_move_has_left_and_is_never_shared`.
