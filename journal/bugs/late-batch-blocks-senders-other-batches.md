# One batch's late source held up its sender's other batches

**Found by** the tester of batches.

**How it showed.** After a restart or a reroute, a `keep` of five bytes had no answer until another batch's late source appeared.

**Cause.** The sender owed a check of a file that two sources shared. It reported that paid only once all its sources were open, and no batch of a debtor is saved.

**Fix.** It no longer waits for late sources whose files no other source names. One that does share a file still holds up the sender's batches, since a debt is the host's and not a batch's.

**Test.** `hangs/late_batch_blocks_stand_ins_other_batches.py`, and by chance `hangs/late_batch_blocks_senders_other_batches.py`.
