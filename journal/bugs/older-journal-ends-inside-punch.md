# An older journal hid the frames behind a later punch

**Found by** killing a receiver under load, and giving its journal the contents of 2 s before.

**How it showed.** A complete flow gave `data_lost` although its bytes were in a segment, which got a `.kept-from-` file. 0.4.0 does the same.

**Cause.** The scan began where the journal's last frame of that segment ended. A later punch had made that place part of a void frame, so no header was there.

**Fix.** A scan that meets bytes it cannot account for follows the headers from the segment's first. If it began inside a void, it drops what it found there, and begins again at the void's end.
It still never searches for a header, so neither a flow's bytes nor a reused file's old frames can pass for one.

**Cost.** One more walk of a segment whose tail is torn or punched. To walk every segment first would slow each start after a crash.

**Tests.** `a_journal_that_ends_inside_a_later_punch_hides_no_flow_of_a_fresh_file`, and the same of a reused file.
