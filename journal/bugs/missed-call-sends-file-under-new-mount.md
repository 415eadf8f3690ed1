# A sender that had missed a call sent another volume's file

**Found by** the tester of the operator's tools.

**How it showed.** After the answer, the source's volume was unmounted or replaced. The coflow completed with an older file of that name.

**Cause.** A mount moves no file's times.

**Fix.** The daemon's record of mounts also has what each mount point shows, and since when. A change along the path counts as a rename does. One that is made while no daemon runs is dated to the next start, so it also fails a call that came after it.

**Test.** `bytes/missed_call_sends_file_under_new_mount.py`.
