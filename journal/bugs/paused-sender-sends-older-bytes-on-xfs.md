# On XFS, a sender that had missed a call sent older bytes

**Found by** work on sources, and shown by the tester of untested promises.

**How it showed.** A file was overwritten and submitted while its sender was paused or down. Its writeback failed, another program took the error, and the coflow completed with the earlier bytes.

**Cause.** Such a failure leaves no sign on XFS, and the lack of a sign was taken for proof.

**Fix.** Where failures are not counted, a source with no sum is sent only if none of it can have been written out since its call. See [the reasons and the cost](../bytes-of-the-call.md).

**Test.** `bytes/paused_sender_sends_older_bytes_on_xfs.py`.
