# A call's hold ended between two open files

**Found by** tests of the sources. Only its name survived, so the script is a new one, from reading the code.

**How it showed.** A call named two files that stayed open, and the second took 2 s to open. The call was answered a second after the first digest, so the second file waited for its writer and failed the coflow.

**Cause.** A closed file that a sender got through bought it 3 s for the next, and an open one did not. Its hold [ended a second after the digests](blocked-batch-holds-later-calls.md) that it had begun.

**Fix.** A digest counts as getting through a source, if the call has another that is yet to be looked at.

A sender also asked about a call's digests only once it had them all, so one slow file made the others late. It now asks about those that it has, with one question out at a time.

**Cost.** A source that hangs beside an open file holds their call for 3 s, and not 1. A batch of several open files can take several writes of the register.

**Tests.** The script `hold_ends_between_open_files.py`, and `a_digest_that_is_in_time_counts_beside_one_that_is_not`.
