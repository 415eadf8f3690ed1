# A refetch passed the quota thirtyfold

**Found by** tests of the bytes. Under a quota of 10 MiB a host stored 300 MiB that could never be served, and refused the tenant's other coflows.

**Cause.** A complete coflow was free of its quota, whatever length was offered.

**Fix.** Only bytes that their sender proves are, and those of coflows whose verdict has no digests. [The rest must fit](grown-source-blocks-repair-of-others.md).

**Cost.** A flow whose source has changed in other partitions waits for its tenant's quota.

**Test.** `refetch_of_grown_source_passes_quota.py`.
