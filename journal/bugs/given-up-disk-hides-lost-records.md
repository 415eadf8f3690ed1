# A disk that is given up lets a forgotten batch through (open)

**Found by** the second tester of the membership fixes.

**How it showed.** A lone stable host's two disks failed in turn, and the later one was given up. One coflow completed with a forgotten batch's bytes, and another got a second verdict.

**Cause.** The store reports a disk that was given up just as one that has been read, so the keeper notes no loss.

**Fix.** None has been tried. The store must tell the two apart, also at a start. Until then, run `tagflow restore mark` and `accept` too.

**Tests.** `given_up_disk_lets_forgotten_batch_through.py`, expected to fail.
