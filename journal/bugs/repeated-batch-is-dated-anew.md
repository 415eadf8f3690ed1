# A repeated batch was dated anew, and a half-written file completed

**Found by** tests of the fixes to sources.

**How it showed.** A batch was answered while its sender was down, and a rewrite of its file began. The steward died, and the owner repeated the batch. The coflow completed with 1 MiB of each version.

**Cause.** [My fix](restarted-sender-sends-half-written-source.md) had a new steward date every call that it held. I took a repeat to mean that the first call had had no answer.

**Fix.** Only the call that puts a batch or a reroute in the log dates it. Any other has the ticket's time.

**Test.** The script `repeated_batch_is_dated_anew.py`.

**Since replaced** by [a rule that needs no times](append-hides-overwrite-of-open-file.md). The scripts remain, and the Rust tests of dates and times have gone.
