# One batch completed with two versions of a file

**Found by** the tester of the store.

**How it showed.** Two flows of one manifest named a file on tmpfs. After the first was saved, a program rewrote the file through a map. The coflow completed with old bytes in one flow and new in the other.

**Cause.** Two looks at a file counted as seeing one version if its times were the same and one call had named both. That was meant for looks during the call, but also covered one long after. A map on tmpfs moves no time.

**Fix.** Only the first look at a source has that excuse.

**Cost.** Sources that share a file, and are opened again, may be read once more.

**Test.** `bytes/passing_map_splits_one_batch.py`.
