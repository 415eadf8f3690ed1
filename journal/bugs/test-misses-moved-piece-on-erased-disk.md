# A test took a flow of an erased disk for lost

**Found by** work on the store, in a run of 400 seeds.

**How it showed.** Seed 72 of `no_confirmed_copy_is_lost_as_disks_leave_and_return` failed in 6 runs of 32. A [new file](backup-over-lone-host-deletes-segments.md) on each disk had changed what each seed draws.

**Cause.** The test excuses flows whose bytes it erases, and looked for those only at the start of a frame. A compaction can move them into the middle of one.

**Fix.** It looks for them anywhere on the disk that it erases, and in the state that it puts there. That seed then passed 128 runs of 128.

**Not explained.** Before that file existed, seed 858 failed once, at the check after a start. That was not looked into. With both searches changed, seeds 0 to 999 passed once, though they now draw differently.
