# A waiver still ends with a batch that is under way (open)

**Found by** the tester of the fix for `next_batch_ends_waiver`.

**How it shows.** A saved flow's source is deleted, and a stand-in gets the flow from its former receiver. The sender's next batch is sound, yet the coflow fails with `source_missing`, in three cases. No byte is wrong, and 0.5.0 fails sooner.

**Causes,** by reading. A sender that restarts gets a share that names the missing source again, which drops the waiver. A new steward has no waiver, since that is only in memory. A sender with a fault never ends a check of shared files, which a growing spill file needs.

**No fix was tried.** It needs the waiver in the coflow's record. Keep sources until the verdict, as the manual asks.

**Test.** `hangs/waiver_ends_with_batch_under_way.py` is expected to fail. `--steward` and `--spill` show the other two cases.
