# A batch that fitted failed its coflow

**Found by** tests of the verdicts. Up to half of all batches of 60 MB were refused as needing 120, under an empty quota of 100.

**Cause.** The sender's offer came before the steward's order and got room, and the order added the declared bytes on top.

**Fix.** [The charge by batches](restart-charges-saved-batches-twice.md), which moves an early flow under its batch's reservation.

**Test.** `declared_batch_that_fits_fails_coflow.py`. It shows the bug only by a race, and passes whichever side wins.
