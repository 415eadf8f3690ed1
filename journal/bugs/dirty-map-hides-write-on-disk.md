# A store through a dirty map lets a half-written file complete

**Found by** tests of the fixes to sources.

**How it showed.** A producer filled a file on ext4 through a map, kept the map, and submitted the file while its sender was paused. It then stored half of another version. The coflow completed with 1 MiB of each.

**Cause.** A store to a page that is already dirty moves no time, so the file passed for [left open and unchanged](restarted-sender-sends-half-written-source.md). A file that was closed at its submission is safe, since a new map's first store does move them.

**Why no look can tell.** A lease does not tell a map from a descriptor, and the pages may be clean again when the sender looks. The map itself may be gone by then, with a descriptor kept for the next one.
So this file and one that is open and unchanged can be in the same state in all but their bytes, which a sender that was paused never saw.

**Tried.** A build in which a file waits for its writer, whatever its times, if the sender first finds it over a second after the call. That is the outcome of asking the steward, without the messages. The script passed.
But with the same pause and no store at all, the coflow was still running 13 s after the sender woke, and would have failed at the host timeout. It completes today. So I dropped the change at first.
The sender sees the same in both cases: a writer, and old times. Only [holding the call](append-hides-overwrite-of-open-file.md) until the sender has looked would serve both, and then every call waits for a paused sender.

**Fix.** One of the two must give way, and the right answer wins. A file whose sender [missed the call](append-hides-overwrite-of-open-file.md) waits for its writer, whatever its times.

**Cost.** That of the attempt above. `paused_sender_sends_half_written_source.py` required such a file to be sent while still open, which no build can do and also pass this script. It now requires the coflow to
name a blocked source, and to complete with the right bytes once the file is closed.

**Test.** The script `dirty_map_hides_write_on_disk.py`.
