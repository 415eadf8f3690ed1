# A rerouted receiver cannot leave an open ordinary coflow (open)

**Found by** the tester of the record.

**How it showed.** `leave` waited for as long as the coflow was open, though the stand-in served the flow. 0.5.0 does so too.

**Cause,** by reading. Former copies stay on the shelf, so the host gives no sum, and no excuse fits.

**Fix.** None has been tried. That sum is also all that keeps the host from leaving with a last copy, so a fix must go through the gate.

**Test.** `a_rerouted_receiver_leaves_an_open_ordinary_coflow`, which is expected to fail.
