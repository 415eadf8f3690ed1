# An operator's release of a Dask shuffle failed its query

**Found by** the tester of the connectors.

**How it showed.** The query stalled for three minutes, and failed with `FileNotFoundError`. A lease that lapses releases the coflow in the same way.

**Cause.** [The new fallback](dask-fallback-changes-rows.md) reads the maps' files, which any process on the machine swept as soon as their coflow was released.

**Fix.** A worker has a shared lock on the directory until its run ends, and a sweep needs the exclusive one. A worker's death frees its lock.

**Test.** `python/dask_release_deletes_fallbacks_files.py`.
