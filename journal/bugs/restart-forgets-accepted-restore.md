# A restart forgot `restore accept`

**Found by** the tester of the membership fixes.

**How it showed.** The accepted host restarted before its peers started. The restore was never recorded, so a late host kept the abandoned membership, and nobody warned.

**Cause.** The store had ceased to be a copy, while the acceptance was only in memory.

**Fix.** It is stored beside the chain's snapshot, since 0.5.0 refuses a disk with a new key. It is void on a copy, and if the `witness` file shows that it has been recorded, so that no backup accepts a later restore.

**Tests.** `restart_forgets_accepted_restore.py`, `control/lost_quorums.rs`.
