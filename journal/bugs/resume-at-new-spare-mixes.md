# A resume at a new spare joined two versions

**Found by** tests of bytes. A spare that started just after a reroute named it accepted a resume by `offset` alone, with other bytes than the
reader had begun with.

**Cause.** A share that came without the owner's key was taken for a draft's, from which nobody can have read, even if it had inherited flows.

**Fix.** Inherited flows end that belief. Beyond that, [readings](read-flow-comes-back-changed.md) now fail such a coflow, so the script, which
asserted `complete`, now requires `source_changed`.

**Tests.** `resume_at_new_spare_mixes.py`.
