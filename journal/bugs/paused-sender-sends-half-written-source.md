# A sender that was paused sent a half-written file

**Found by** work on sources, as a limit of [an earlier fix](half-written-source-completes.md).

**How it showed.** A closed file was submitted while its sender was paused, and half of it was rewritten before the sender woke. The coflow completed with 1 MiB of each version.

**Cause and fix.** As for [a sender that has restarted](restarted-sender-sends-half-written-source.md).

**Test.** The script `paused_sender_sends_half_written_source.py`.
