# An unmounted disk that was listed again passed for a new one

**Found by** reading, as a suspicion, and then shown by its test.

**How it showed.** A disk was taken off `storage.dir`, and later put back while it was not mounted. The daemon made a store on the file system beneath.

**Cause.** Each start kept only the markers of the mount points of the directories on its list.

**Fix.** A marker now stays until a listed directory has a store beneath that mount point.

**Cost.** To use a former mount point as a plain directory takes a file `format-3`, as the log says.

**Test.** `a_disk_that_was_off_the_list_is_still_awaited`.
