# An attempt that root added to a tenant's coflow lost its task

**Found by** the tester of batches.

**How it showed.** Root ran `tagflow add --task 7` on a tenant's coflow that had that task saved. Both attempts were saved, and a reducer got the rows twice.

**Cause.** The steward packs such a batch again, to mark its sources with the rights of root, and left the task out.

**Fix.** The new entry keeps the task. A reroute is the only other entry that is packed again, and has none.

**Test.** `bytes/roots_attempt_loses_its_task.py`.
