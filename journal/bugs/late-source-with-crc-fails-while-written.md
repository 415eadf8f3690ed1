# A late source with a `crc32c` failed while its writer had it open

**Found by** the tester who checked a record of clients' calls.

**How it showed.** The producer renamed the file into place, wrote its last bytes and closed it. The coflow failed with `source_changed`.

**Cause.** A declared checksum lets a file be read beside its writer, and only a later opening's mismatch waited for that writer.

**Fix.** A late source's mismatch waits too, and the last word is that of an opening with no writer.

**Tests.** `stopping/late_source_with_crc_fails_while_it_is_written`.
