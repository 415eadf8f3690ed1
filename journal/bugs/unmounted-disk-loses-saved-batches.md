# An unmounted disk made saved batches `lost` with `no_space`

**Found by** a tester, as a lead.

**How it showed.** A receiver restarted without its large disk, and the other had no room to fetch a flow again. All its saved batches on that disk were called `lost`, which tells the owner to withdraw them. They were whole once the disk was mounted.
Unmounting the only disk under a running daemon did not show it.

**Cause.** A missing source loses a batch only if no disk may have it. A lack of room did not ask.

**Fix.** It asks too. Readers and borrowers get the disk's `unavailable`. The cost is that a sealed coflow waits for the disk, where it used to fail, until the disk is given up or the batch is withdrawn.

**Test.** `denials/unmounted_disk_loses_saved_batches.py`.
