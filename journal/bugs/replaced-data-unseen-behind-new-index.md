# With the renames in the other order, old data was cut by a new index

**Found by** tests of the fixes to sources.

**How it showed.** The index was renamed first, and the data while its bytes were on their way. The coflow completed in 3 tries of 10, with one reducer holding the other's records.

**Cause.** [My fix](index-change-unseen.md) looked up only the index's name. A worker keeps the data's descriptor for 100 ms, and the unlinked file was still quiet.

**Fix.** The descriptor is closed before a partition's last bytes, so the data's name is looked up too.

**Test.** The script `replaced_data_unseen_behind_new_index.py`.

**The test was wrong once.** It counted a try if the verdict came over 20 ms after the rename, and failed on a loaded machine. I first feared the new rule for writers. But the new index
and the old data stand together until the rename, so a sender that has read everything by then is right. With the rename delayed at random under a load of 300, 100 tries completed with that pair.
In each the sender had read all its bytes first, and the verdict came up to 122 ms later. A try now counts if the kernel shows over 1 MiB unread, which is 8 ms of the link and so stricter. 0.3.0 fails it.
