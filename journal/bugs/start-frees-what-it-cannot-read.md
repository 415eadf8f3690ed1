# A start frees what it cannot read

**Found by** the tester of the data path.

**How it showed.** A receiver was killed just after it had saved four flows. One sector gave `EIO` during its next start, and never again. All four gave `data_lost`, and their bytes were gone from the disk. After a clean stop, passing errors in the journal and in a segment hid a flow for good. 0.5.0 does both.

**Cause.** The scanner took an error that came twice in a row, while another block of the file could be read, for a bad sector. It gave no bytes then, which recovery took for a torn write. That was an earlier fix's guess at telling a bad sector from a loose cable.

**Fix.** The guess is gone. A failed read of the journal, or of a frame that the journal lacks, makes the disk missing, and a missing disk frees nothing. Bad sectors are skipped only after `disk remove --give-up`, and in the search for a reused file's end mark, which frees nothing.
To keep the unread bytes and go on would have been gentler, but the flows in them have no names, so each denial on that host would need a doubt.

**Cost.** One lasting bad sector in those places takes its disk out of use, until an operator gives it up. With one disk the daemon does not start until a second directory is listed.

**Tests.** `passing_read_error_at_start_frees_saved_flows.py`, `passing_read_errors_after_clean_stop_hide_flows.py`, `a_start_gives_up_an_unreadable_frame_only_on_an_operators_word`.
`a_bad_sector_is_blamed_on_the_flow_that_lies_on_it` had asked for the very start that frees those flows. It now has them indexed first, and also reads the sound ones afterwards.

**What the first fix broke.** Its tester put a bad sector in the journal's unused padding. That stopped the start, and `--give-up` then left out that file alone. A lone host went on from the journal's other, older file, and gave a coflow a second verdict.
Padding no longer stops a start, and a journal is given up whole. `give_up_trusts_older_journal.py` and `a_journal_is_given_up_whole` show them.

**Left.** A header that is really damaged within a second of a crash [can still look like a torn write](damaged-header-passes-for-torn-write.md).
