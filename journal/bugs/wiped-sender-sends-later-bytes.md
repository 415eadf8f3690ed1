# A sender that lost its sum sent bytes from just after the call

**Found by** work on the fixes to sources.

**How it showed.** A file was rewritten straight after its answer, and its sender lost its disk. The coflow completed with the later bytes.

**Cause.** The sum was only on the sender. Without it the file's times decided, and those are allowed 25 ms, which is longer than a call takes.

**Fix.** A sender that checks a call within 60 ms tells the steward its sums, and the answer waits until the log has them. They go in the note that 0.5.0 has for wide sources. A submission's share the write of its admission.
A batch takes a second write, and each source about 20 more bytes. Holding every call for 60 ms would have been simpler, but leaves one caller 16 batches a second.

**Test.** `bytes/wiped_sender_sends_bytes_written_just_after_call.py`.
