# An `Exchange` handed over files whose loss no daemon could see

**Found by** the reviewer of the documents.

**How it showed.** By reading: the manual asked users to sync their sources, and our own client did not.

**Cause.** A writeback that fails before the daemon opens a file is reported only to the descriptors that were open then.

**Fix.** A map syncs its data and its index through the descriptors that wrote them, before it names them in a call. A checksum in each piece was the other way. That would have let the coflow complete with wrong bytes, and failed only its readers, when no map can be run again.

**Cost.** Each map waits for two syncs, and the shuffle is written to the disks of the senders.

**Test.** `python/exchange_sends_map_that_its_disk_lost.py`.
