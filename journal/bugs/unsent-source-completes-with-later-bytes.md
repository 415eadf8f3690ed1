# A source that was rewritten before it was sent completed with the later bytes

**Found by** the reviewer of the documents, as a limit that the manual stated.

**How it showed.** A receiver was paused, and a file was rewritten straight after its submission was answered. The coflow completed with the new bytes.

**Cause.** A quiet source had no digest until its receivers had it, so a second opening had nothing to compare with.

**Fix.** The sender takes the digests while it sends, and the call waits for them. A source that is written to before it has any fails. See [the reasons and the cost](../bytes-of-the-call.md).

**Test.** `bytes/unsent_source_completes_with_later_bytes.py`.
