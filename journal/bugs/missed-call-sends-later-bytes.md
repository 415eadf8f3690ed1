# A sender that had missed a call sent a file that was written after it

**Found by** the reviewer of the documents, as an unsafe default.

**How it showed.** A sender was paused or down for the call. A writer then died half-way through the file, or another file was renamed over it. The coflow completed with that.

**Cause.** The sender did not know when the call had been made, and took any closed file for the submitted one.

**Fix.** The log dates each call, and a source with no sum must be older. See [the reasons and the cost](../bytes-of-the-call.md).

**Test.** `bytes/missed_call_sends_later_bytes.py`.
