# A store through a dirty map lets a half-written file complete

**Found by** the tester of the fixes to sources.

**How it showed.** A producer filled a file on ext4 through a map, kept the map, and submitted the file while its sender was paused. It then stored half of another version. The coflow completed with 1 MiB of each.

**Cause.** A store to a page that is already dirty moves no time, so the file passed for [left open and unchanged](restarted-sender-sends-half-written-source.md). A file that was closed at its submission is safe, since a new map's first store does move them.

**Still open.** A lease does not tell a map from a descriptor, and the pages may be clean again when the sender looks. To trust no times, [as on tmpfs](mapped-writer-passes-for-idle.md), would fail every file that is left open whenever its sender is
100 ms late, as a busy one is. [Asking the steward](stepped-clock-misdates-call.md) would allow it a second.

**Tried.** A build in which a file waits for its writer, whatever its times, if the sender first finds it over a second after the call. That is the outcome of asking the steward, without the messages. The script passed.
But with the same pause and no store at all, the coflow was still running 13 s after the sender woke, and would have failed at the host timeout. It completes today. So I dropped the change.
The sender sees the same in both cases: a writer, and old times. Only [holding the call](append-hides-overwrite-of-open-file.md) until the sender has looked would serve both, and then every call waits for a paused sender.

A declared `crc32c` catches the change.

**Test.** The script `dirty_map_hides_write_on_disk.py`, which is expected to fail.
