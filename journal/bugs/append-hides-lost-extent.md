# An append hid a lost extent of a spill file

**Found by** the tester of earlier leads.

**How it showed.** The flow completed as 1,000 zeros.

**Cause.** The append filled the evicted page with zeros, which left no hole and read no disk.

**Fix.** [One rule](../lost-pages.md) replaces the proofs. No extent map or count of reads is a proof.

**Tests.** `bytes/append_hides_lost_extent_of_spill_file`.
