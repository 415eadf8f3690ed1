# A read-back from the page cache let the only sound copy go

**Found by** the tester of field conditions.

**How it showed.** A client read a rerouted batch, and some of its blocks then rotted. The read-back passed, the former receiver deleted its copy, and reads gave `data_lost` once the pages were evicted. The scan missed such rot too.

**Cause.** Both used the readers' path, which takes recent frames from memory and scattered extents from the page cache.

**Fix.** `Reader::of_device` uses neither. Without direct I/O it evicts the segment's pages first. Every `reread` and the scan go through it.

**Cost.** A read-back of small, interleaved flows makes one request to the device for each extent. Without direct I/O, readers lose the cached pages of a segment that is being checked.

**Tests.** `read_back_from_page_cache_drops_sound_copy.py` and `scan_reads_page_cache.py`.
