# A root that was replaced before a missed call fails a sound file (open)

**Found by** the tester of the fixes to connectors and sources.

**How it showed.** A root was replaced under a running daemon, which sent from it. The daemon later missed a call, whose unchanged file failed with `source_changed`.

**Cause,** by the tester's reading. 53e797b4 brought it in. `last_swap` runs only at a start or for a missed call, and dates a difference from then.

**Fix to try.** Note the root at each opening and at a clean stop, and save the record, as for [a late root](root-from-after-start-is-swapped-unseen.md).

**Test.** `root_remade_before_call_fails_sound_file.py`, which is expected to fail.
