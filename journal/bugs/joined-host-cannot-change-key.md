# A host that joined with a token could not change its key

**Found by** a reading of the journal.

**How it showed.** A reload without the old key was refused, however long one waited.

**Cause.** The host finds its number in its file of contacts by its key, and that file kept the first key.

**Fix.** A start or a reload with a new key rewrites the host's own line there.

**Cost.** None.

**Tests.** `joined_host_changes_its_key.py`.
