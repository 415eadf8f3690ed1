# One hung read of many extents failed every other such source

**Found by** tests of the fixes to sources.

**How it showed.** A sound file's flow of 5,000 extents stalled behind another's hung read, and failed with `source_missing`.

**Cause.** Such bursts have one line with one place, which a stuck read kept. My deadline then failed the whole line, and my unit test asserted just that.

**Fix.** As in the other lines, a stuck read no longer counts against the depth, up to 16. The test now fills the line first.

**Test.** The script `hung_shreds_fail_sound_source.py`.
