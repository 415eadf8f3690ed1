# One batch's late source held up its sender's other batches

**Found by** the tester of batches.

**How it showed.** After a restart or a reroute, a `keep` of five bytes had no answer until another batch's late source appeared.

**Cause.** The sender owed a check of a file that two sources shared. It reported that paid only once all its sources were open, and no batch of a debtor is saved.

**Fix.** It no longer waits for late sources whose files no other source names. Nor does it wait for those that share a file which this boot has never seen, since its debt cannot be for that.
A debt that a share lists may be an earlier boot's, and for any file. Such sources then still hold up the sender's batches, since a debt is the host's and not a batch's.

**Tests.** `nor_does_it_if_its_sender_restarts_in_debt` is expected to fail. The others are `hangs/shared_late_file_blocks_other_batches.py`, `hangs/late_batch_blocks_stand_ins_other_batches.py`, and by chance `hangs/late_batch_blocks_senders_other_batches.py`.
