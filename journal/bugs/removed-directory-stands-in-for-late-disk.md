# A removed directory stands in for the late disk that replaced it

**Found by** the tester of the operator's tools. 0.5.0 has it too.

**How it showed.** A directory on the system's disk was removed, and a real disk was mounted at its path and added. When that was mounted late, a lone host answered `not_found` for complete coflows, and admitted an ID again with other bytes. With a second disk, flows gave `data_lost`.

**Cause.** The removal left `format-4` behind, and a store beneath a mount point overrules fstab and the remembered mounts. Also, a disk that was first mounted while the daemon ran was not remembered until the next start.

**Fix.** A removal renames that file to `removed`, and syncs, before the command returns. To delete it would have let tenants send the segments that `--give-up` leaves. The state directory hears of a disk's mount whenever the disk is taken up.

**Cost.** A removal takes up to 2 s longer. A directory that 0.5.0 removed, or that could not be written, still has its `format-4`, and must be emptied by hand. A directory that needed that file to be used at all needs it again after a removal.

**Tests.** `removed_directory_stands_in_for_late_disk.py`, also with `--two`, and `disk_added_while_running_is_not_awaited.py`.
