# A lost header costs only the bytes that were lost with it

## The problem

With no journal, a frame was found only by its header. A wiped one cost every flow in its frame, which after a rewrite of old segments can be thousands. In a segment from before 0.5.0 it also hid all later frames, since a flow's bytes can imitate headers whose number can be guessed.

| Option | Why not |
|---|---|
| A frame for each rewritten flow | 4 KiB for each tiny flow, and ordinary frames are shared too |
| A second header at each frame's end | It changes the write path, and helps no segment that is already written |
| Search low segments as the others | A tenant's bytes would pass for frames |
| **Find the table by its own lengths** | Chosen. It reads every format, and costs nothing until a header is lost |

## The rule

A frame's table starts where the lengths of its pieces add up to. So each position of the next 2 MiB is tried, and **a table counts only if no other fits.** The true one always fits, so an imitation can only bring back the old result. With a random number, the table must also end at the next header. With a low one, the search for that header starts past the table.

If no table fits, the frame's end was wiped too, and the search starts at the next block. A write that tore away both ends of a frame could leave imitations there. So nothing that is found in these ways is trusted as a frame: it has no piece numbers and no names, frees nothing, and becomes a spare only where the journal is doubted. To touch another tenant's flow, an imitation written before 0.5.0 would also need its ticket.

A table that was found so has lost its checksum. Each piece still has its own, and an empty piece counts only before a later one.

**Wrong guess.** We first took any block that is no header of this segment for a lost one. `another_segments_blocks_are_not_taken_for_data` showed that it may be another segment's, whose table fits too.

**A test that was wrong.** The old one wiped the first 512 bytes of a frame with three flows of 100 bytes, and wanted two served. All their bytes and the table were in that sector. Its replacement wants exactly the flows whose bytes were not wiped, in four layouts.

**Cost.** A start tries up to two million positions after a torn header. About 200 lines.

## Backwards

That rule lost whole flows: a column of small integers fits as a second table, and the first of two frames with no header never ends at the next. It was replaced.

| Option | Why not |
|---|---|
| Keep the sound pieces of every table that fits | A flow's bytes could then bring a spare of another tenant's flow, behind one wiped header |
| Go forwards, from each table's end | One frame with no table hides those after it, and an imitation comes before the true table |
| **Go backwards, and pass over each table's data** | Chosen. A tenant's bytes always lie before their frame's table, so the true one is met first. It reads little more than the tables, and needs no guessed headers in low segments |

A table counts if its lengths lead back to any block, and a piece's checksum confirms it. A table of empty pieces needs the list of IDs that follows it, which no tear leaves. One whose pieces are all gone still shields its data.
An imitation is now taken only if its own frame's table is lost too. Before, it also had to end at the next header.

**Wrong guess.** We first took a table to end with its entries. About one list of IDs in 500 decodes as a table too, and that one then shielded the true one. One run in ten of the script showed it.

**A test that changed.** `a_flows_bytes_pass_for_no_frame_behind_a_lost_header_if_the_number_can_be_guessed` wanted nothing found. It now wants exactly the true flow where that is whole, and still no imitation.

**Cost.** A start holds the bytes between two sound headers in memory, which is at most one segment.
