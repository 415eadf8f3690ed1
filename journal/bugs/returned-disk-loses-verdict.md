# A disk that returned while a lone host ran lost a verdict

**Found by** trying to break the fixes for disks that take turns.

**How it showed.** An open coflow completed with only one disk. The host then ran with only the other, and the first was mounted again. The coflow stayed open, and a cancel failed it.

**Cause.** A running keeper kept any register that had a value, as a term may count on it. With peers that is right, as they have the verdict. A lone host has none.

**Fix.** A host that is alone ends its term, takes the later value unless its own is decided, and starts a new term from that.

**Test.** `tests/faults/wrong/returned_disk_loses_verdict.py`.
