# New data was cut by an old index

**Found by** tests of the bytes that readers get.

**How it showed.** A map's data and index were replaced by two renames, and the submission fell between them. The coflow completed, and one reducer had another's records.
With both swapped in one step, by a link to their directory, the pair that was sent had never existed.

**Cause.** A partitioned source's index was read once, before the data was pinned, and never looked at again. A `slices` source sent its index's entries first, so it missed an index that was replaced while the data was on its way.

**Fix.** The index is checked again once the data is pinned, which shows that the two stood together. The same goes for a file that is empty, and so is never read. `source/cuts.rs` then
reads the two bounds again with the last bytes of each partition or slice. Another file under the name, or other bounds, is a doubt, and the source is opened again.

I first meant to take any new status-change time of the index for a doubt. An index that is touched each second would then restart for ever a source whose check takes longer. So only the bounds and the file's identity count.

**Cost.** One more opening of the index for each source, and one for each flow's end. Flows of one source that end within a millisecond share that.

**Limit.** If the whole flow has left before the second rename, the pair did stand together on the disk, and no look at that time can tell it from a finished output. Submit after both renames, or use `late`, which waits for the index.

**Tests.** The script `index_change_unseen.py`, also with `--swap`, and `an_index_that_changes_while_its_data_is_sent_is_seen`.
