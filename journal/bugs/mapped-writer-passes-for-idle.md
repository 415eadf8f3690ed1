# On tmpfs, a writer with a memory map passed for idle

**Found by** tests of sources.

**How it showed.** A closed file on tmpfs was submitted, and then updated through a map while its sender restarted. The coflow completed with 1 MiB of each version.

**Cause.** The sender took the file's times to say when it was last written. On tmpfs, a store to a page that was first read moves none. [Dating the call](restarted-sender-sends-half-written-source.md) did not help.

**Fix.** A file on tmpfs counts as written at the moment it is looked at. So it may have a writer only if the sender opens it while the call is sure to be unanswered. To watch its digest for a while instead would pass a writer that stalls.

**Cost.** A file on tmpfs that its producer keeps open for the host timeout fails its coflow, if the sender first opens it over 100 ms after the call.

**Tests.** The script `mapped_writer_passes_for_idle.py`, and `a_file_may_keep_its_writer_only_if_it_was_not_written_after_its_submission`.

**Since replaced** by [a rule that needs no times](append-hides-overwrite-of-open-file.md). The scripts remain, and the Rust tests of dates and times have gone.
