# A half-rewritten file was sent, and completed

**Found by** following up earlier suspicions.

**How it showed.** A closed file was submitted, and then rewritten in place by a writer that rested for 3 s half-way. The coflow completed with 4 MiB of each version.

**Cause.** Two passes that agreed counted as a version, however briefly the writer rested. The first opening had been quiet, so there was no digest to compare with.

**Fix.** `OpenSource` has `closed`, which is set for a second opening before the verdict when no digest is known. The driver then waits until the lease shows no writer. If a writer comes during the pass, two more
must agree, with no writer and the old length between them. After the host timeout the coflow fails.

A source that has a writer from the start has digests, which show whether it is the same, so it does not wait. For that to hold after a restart, its fingerprint is now stored at the first opening.

**Cost.** A file that was closed at its submission, and then gains a writer that stays (an appender, say), fails its coflow after the host timeout if it had bytes left to send. So does a file with a
lasting writer on a stand-in, or on a sender that cannot tell whether an earlier boot opened it.

**Limit.** A sender that first opens a file after the rewrite has begun needed [another fix](restarted-sender-sends-half-written-source.md). Writers on other hosts of a network file system cannot be seen at all.

**Tests.** The script `half_written_source_completes.py`, `a_file_that_should_be_closed_is_taken_only_once_its_writer_has_left`, and `a_source_that_always_had_a_writer_resumes_after_its_sender_restarts`.
