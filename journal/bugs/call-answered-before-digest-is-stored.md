# A call was answered before its digest was on the sender's disk

**Found by** tests of the sources. Only its name survived, so the script is a new one, from reading the code. A test of the operator's tools found it again on `2f404a33`, and that script passed with this fix, in 12 tries of 12.

**How it showed.** A file that stayed open was added as a batch, and its sender was killed at the answer. After the restart it had no sum, waited for the writer and failed the coflow.

**Cause.** The sender queued the record and reported at once that it had checked the source. Nothing waited for the write. The steward also ended the hold a second after the question, whether or not it had answered that yet.

**Fix.** The sum is synced before the source counts as checked. A hold for digests lasts until then, when the sender says `Stored`, or until the call's 10 s are over.

**Cost.** A call that names an open file waits for one sync on its sender. If that disk hangs, the call takes 10 s.

**Tests.** The script `call_answered_before_digest_is_stored.py`, and `a_call_is_not_answered_until_its_sender_has_synced_the_sum`.
