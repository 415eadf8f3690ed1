# While batches kept coming, a new steward never looked at a receipt

**Found by** further tests of the core.

**How it showed.** A finished receiver died and the steward restarted, while 600 batches a second came in on disks with slow syncs. The coflow failed with `host_lost`.

**Cause.** The steward put off receipts while any entry was unchosen, in case that was a reading. With overlapping writes one always is.

**Fix.** It reads the readings and receipts of the whole log, chosen or not. Its verdict would follow them in the same log. An unchosen batch for that host gives it work again when it is shared out, as any later one does.

**Test.** `receipts::it_is_looked_at_while_batches_keep_coming`.
