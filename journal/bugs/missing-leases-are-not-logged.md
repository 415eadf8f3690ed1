# A file system that grants no leases was not logged

**Found by** further tests of the fixes to sources.

**How it showed.** On ramfs [writers were not seen](unseen-writer-mixes-versions.md), and the log had nothing, though the manual says that it does.

**Cause.** Only `EACCES` was logged, and ramfs gives `EINVAL`.

**Fix.** Any other refusal that does not mean a writer is logged once too. Both lines say that writers are not seen.

**Test.** The script `missing_leases_are_not_logged.py`.
