# A root that was replaced before a missed call fails a sound file

**Found by** the tester of the fixes to connectors and sources.

**How it showed.** A root was replaced under a running daemon, which sent from it. The daemon later missed a call, whose unchanged file failed with `source_changed`.

**Cause,** by the tester's reading. 53e797b4 brought it in. `last_swap` runs only at a start or for a missed call, and dates a difference from then.

**Fix.** The root is noted whenever a file in it is opened. A difference is dated by the times along its path, with every directory taken to be movable, so no opening is needed in between. In a bind mount those times prove nothing, and it is still dated from its first sight.

**Cost.** One `stat` for each file that is opened.

**Tests.** `root_remade_before_call_fails_sound_file.py`, and the sound cases of `bytes/missed_call_sends_other_directory.py`.
