# A home that went on refusing kept its lot from any other host

**Found by** seed 4,000,000,072 of the soak.

**How it showed.** A complete coflow was rerouted to a draining host. Its old receiver then wanted to leave, and never could. A second copy that was lost would not have been replaced either.

**Cause.** A home is asked again after each refusal, and counts as sound until it answers. Each refusal also made the lot rest, for just as long as the home was shunned. So the lot was either resting or seemed to need no host.

**Fix.** Only a copy's first fault is a setback for its lot.

**Test.** `a_new_home_that_goes_on_refusing_keeps_no_other_host_from_taking_the_lot`.
