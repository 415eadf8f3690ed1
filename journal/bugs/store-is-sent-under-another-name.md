# A tenant could send the store's files, and a join token

**Found by** the testers of the guards and of tokens.

**How it showed.** A tenant read other tenants' flows by naming the store through a bind mount, or on a disk that was replaced behind a link. It also read a token file that a reload had named.

**Cause.** The daemon knew its store by the paths that it had at the start, and its secrets by the first configuration.

**Fix.** A store's file is known by its name and by the `format-N` file beside it. To compare its directory with each of `storage.dir` would have made every source wait for a disk that hangs. A reload adds its token file, and the keys that `rekey` leaves are compared by inode.

**Cost.** One more `readlink` for each file that is opened.

**Tests.** `store_is_sent_through_bind_mount.py`, `replaced_disk_behind_link_can_be_sent.py` and `reloaded_token_file_can_be_sent.py`.
