# A map's file could be lost unseen before a daemon opened it

**Found by** a review of what clients hand over.

**How it showed.** It was not seen in a run. A failed writeback or a power cut leaves zeros, which a daemon that opens the file later sends as they are. Uncompressed, they read as empty rows. A zeroed page of an index gives one reader the partitions before its own.

**Cause.** Spark never syncs a map's files, and checks its own checksums only to explain an error.

**Fix.** A map syncs its data file as it ends, unless LZ4 checksums each block for the reader. It syncs an index of over one page. A smaller one is lost whole, and then disagrees with Spark's map status.

**Cost.** Maps wait for their disks under other codecs or none, and for one small sync above 511 partitions.

**Tests.** `clients/spark/ordeals unchecked_files_are_synced`.
