# An earlier reload undid a later one

**Found by** the tester of the operator's tools.

**How it showed.** A slow reload put back a tenant's token that a later one had revoked.

**Cause.** Nothing ordered reloads between their reading of the files and their taking effect.

**Fix.** They take turns. The wait in which the tester showed it has since gone, so the test makes the host list slow to read.

**Tests.** `earlier_reload_undoes_later_one.py`.
