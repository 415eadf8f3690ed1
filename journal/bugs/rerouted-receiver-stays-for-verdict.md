# A rerouted receiver could not leave an open ordinary coflow

**Found by** the tester of the record.

**How it showed.** `leave` waited for as long as the coflow was open, though the stand-in served the flow. 0.5.0 does so too.

**Cause.** Former copies stay on the shelf, so the host gives no sum, and no excuse fitted. That was also all that kept it from leaving with a last copy, since its steward excused it without a look at those copies.

**Fix.** If all its flows were rerouted, the steward asks the gate, as it does after a failure. Once the new receivers have read the flows back, the excuse says so in a field of its own. The host takes no other excuse, so beside 0.5.0 it waits as before.

**Left.** A host that still receives other flows of the coflow waits for the verdict.

**Tests.** `a_rerouted_receiver_leaves_an_open_ordinary_coflow` and the one after it. `a_partly_rerouted_receiver_leaves_an_open_ordinary_coflow` is expected to fail.
