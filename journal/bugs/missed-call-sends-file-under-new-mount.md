# A sender that had missed a call sent another volume's file

**Found by** the tester of the operator's tools.

**How it showed.** After the answer, the source's volume was unmounted or replaced. The coflow completed with an older file of that name.

**Cause.** A mount moves no file's times.

**Fix.** The daemon's record of mounts also has what each mount point shows, and since when. A change along the path counts as a rename does. One that is made while no daemon runs is dated to the next start, so it also fails a call that came after it.
The tester of batches broke that twice. 0.5.0's record has no mount points, so after an upgrade all seemed new, and sound files failed. They now count as the boot's. And a directory that was swapped and bound again under its old name looked the same, so a mount point's own rename now counts whatever its parent shows.

**Tests.** `bytes/missed_call_sends_other_directory.py` and `bytes/upgrade_fails_unchanged_source_on_any_mount.py`.
