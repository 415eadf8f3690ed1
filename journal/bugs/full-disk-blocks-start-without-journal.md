# A full disk kept a host with a damaged journal from starting

**Found by** work on [the fix for damaged journals](damaged-journal-deletes-flows.md), as a limit of it.

**How it showed.** A start had bytes to keep, and no room for the file that says so. It failed, so nothing could be read, or released to make room.

**Cause.** That file must be on the disk before any journal that the next start would trust.

**Fix.** The start goes on and leaves every copy of the journal as it is, as if its write had failed for lack of space. A mend makes the files first, and then writes the journal.

**Cost.** Until there is room, the host neither votes nor saves flows, on any of its disks.

**Test.** `a_start_with_no_room_to_mark_what_it_keeps_serves_and_marks_it_later`.
