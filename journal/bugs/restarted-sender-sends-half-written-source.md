# A sender that had restarted sent a half-written file

**Found by** the checker of the changed tests.

**How it showed.** A closed file was submitted. A second run rewrote half of it and stalled, and the sender restarted. The coflow completed with 4 MiB of each version. So it did if the sender was only
[paused](paused-sender-sends-half-written-source.md).

**Cause.** A sender that first sees a file with a writer did not know when the file was submitted. So it [guessed](takeover-fails-unchanged-open-file.md): at once on a first opening, and after a rest of the host timeout otherwise.

**Fix.** The guess is gone. The steward dates each call that names sources, as milliseconds after the ticket, in an addition to the share. The sender turns that into its own wall clock, by way of the logical clock.
A file whose times show a later write is taken only once it has no writer. The earlier of its two times counts, so a new name or mode is no write.

A file's times are up to 20 ms coarse, and a producer's last write and a rewriter's first can both be within a millisecond of the call. So the steward leaves a gap between them: without the sender's word
it answers no call in under 100 ms. A sender that has restarted may itself have ended the call at once, and so gives the doubt to the writer's leaving.

| Other ways | Why not |
|---|---|
| Never send a file that has a writer | It fails producers that keep a finished file open, which works in 0.3.0 |
| Store at the first opening that the file was closed | A write for every source, and no help to a sender that was paused |
| Send the call's age, which needs no common clock | The message ages in the socket of a paused sender |
| The ticket's time for all batches | Every file of an open coflow is written after it |

**Cost.** A call with a sender that is known to be silent takes 100 ms. A share of a later batch has 2 to 6 more bytes. A file that keeps its writer for the host timeout now fails its coflow if:

- it is a late source, or is still being appended to when a sender that was held up first opens it;
- it was written in the 20 ms before the call, and its sender restarted before it had stored a digest;
- the steward's clock is over 30 s from the sender's;
- it was written after the coflow began, and its batch has no date: the steward is of 0.3.0, or has changed before the sender heard of the batch.

A file that is left open and unchanged no longer waits for the host timeout after a restart or a takeover.

On tmpfs the times are [no guide](mapped-writer-passes-for-idle.md).

**Limit.** A writer that has died half-way leaves a closed file, which only a declared `crc32c` can tell from a finished one.

**Tests.** The scripts `restarted_sender_sends_half_written_source.py` and `takeover_fails_unchanged_open_file.py`, `a_call_is_dated_by_the_senders_own_clock`, and
`a_file_may_keep_its_writer_only_if_it_was_not_written_after_its_submission`.

**Since replaced** by [a rule that needs no times](append-hides-overwrite-of-open-file.md). The scripts remain, and the Rust tests of dates and times have gone.
