# A restored coflow hides flows that have moved (open)

**Found by** the second tester of the membership fixes.

**How it showed.** The keepers went back to before a reroute. The stand-in had the only copy, and answered `wrong_host`. A second copy could not be read either.

**Cause.** The record does not name the holder, and takes no reroute and no verdict.

**Fix.** None has been tried. The bytes stay on the disk.

**Tests.** `restored_coflow_hides_saved_copies.py`, expected to fail.
