# With the renames in the other order, old data was cut by a new index

**Found by** the tester of the fixes to sources.

**How it showed.** The index was renamed first, and the data while its bytes were on their way. The coflow completed in 3 tries of 10, with one reducer holding the other's records.

**Cause.** [My fix](index-change-unseen.md) looked up only the index's name. A worker keeps the data's descriptor for 100 ms, and the unlinked file was still quiet.

**Fix.** The descriptor is closed before a partition's last bytes, so the data's name is looked up too.

**Test.** The script `replaced_data_unseen_behind_new_index.py`.
