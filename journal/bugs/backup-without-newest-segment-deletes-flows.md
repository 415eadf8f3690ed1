# A backup without the newest segment had the last second's flows deleted

**Found by** work on [the fix for crashes](backup-just-before-crash-deletes-flows.md), as its limit. A later test showed it.

**How it shows.** A backup has the journal and not the open segment. A coflow's bytes join that segment, and the lone host crashes within a second of the backup's last note. With the backup copied over the directory, those bytes are deleted. The coflow's record is gone in any case.

**Cause.** The directory is then what a crash leaves when frames reach the disk before their coflow's record.

**Still open.** Only a note for every commit could tell the two apart, which puts a file's creation on the path of every verdict. That was [weighed and dropped](backup-over-lone-host-deletes-segments.md), and not tried.

**What failed.** To doubt the journal at every start that finds frames which it lacks. The script then passes, and the bytes are kept. But plain crashes under load leave such frames too, and both seeded tests in `crashes.rs` failed.
Each such crash would leave spares, and have the host doubt its records of those coflows. That was undone.

**Wrong guess.** The script first looked for the flow's first bytes, and passed. They share a block with the frame's header, which is not punched.

**Test.** `backup_without_newest_segment_deletes_flows.py`, which is expected to fail.
