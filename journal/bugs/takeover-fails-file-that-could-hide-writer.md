# A takeover fails a file that could hide a writer (open)

**Found by** reading.

**How it shows.** The steward dies during a call whose file is on ramfs or an overlay. The unchanged file fails with `source_changed`.

**Cause.** Such a file is sent only against a digest from before its call's answer. A later steward cannot know whether the earlier one had answered, so the sender refuses.

**Test,** expected to fail: `stopping/takeover_fails_file_that_could_hide_writer.py`.
