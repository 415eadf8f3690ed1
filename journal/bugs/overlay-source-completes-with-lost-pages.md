# A source on an overlay completed with zeros or no bytes

**Found by** the tester of the path of a byte.

**How it showed.** A writeback failed, or the disk was mounted again, before the sender had read the file.

**Cause.** A file system that the daemon did not know had no sign of a failure, and so needed no proof. Its mount was dated from the boot.

**Fix.** [One rule](../lost-pages.md) replaces the proofs. An overlay's file is judged in its upper layer, and an unknown file system has no proof but its file's own descriptor.

**Tests.** `bytes/overlay_source_completes_with_lost_pages`.
