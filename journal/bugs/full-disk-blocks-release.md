# On a full disk with an outgrown journal, a release freed nothing

**Found by** tests of the store. The documents already knew of a milder form.

**How it showed.** Another program filled the disk, the records outgrew the journal's files, and a release of 20 MiB left the host stuck.

**Cause.** Once the journal had failed only a mend wrote it, and that never applied the queued discards. Space was freed only after a commit.

**Fix.** While no copy can be written for lack of space, a mend applies them and frees their space at once. That used to be unsafe for moved bytes, which only the journal could find. They [now describe themselves](damaged-journal-deletes-flows.md). After a crash in between, a released flow shows as damaged until its release is heard again.

**Left.** With nothing to release, records cannot grow on a full disk, and the host does not vote.

**Tests.** `full_disk_blocks_release.py`, and `a_release_frees_space_while_the_journal_cannot_be_written_for_lack_of_it`.
