# A finished receiver failed an open coflow by dying, after a reroute or a restart

**Found by** tests of the store's fixes. Every flow had been saved for 4 s, and the steward lived. The seal gave `host_lost`.

**Cause.** A reroute or a restart can lose summands or count them twice. The steward noticed only when it was about to complete the coflow, and then asked every receiver again.

**Fix.** Once it has sent a share again, the steward of an open coflow compares the totals as soon as all flows so far are saved and every receiver answers, and asks then.

**What is left.** A receiver that dies before that moment is [still awaited](finished-receiver-fails-coflow-after-takeover.md).

**Cost.** The summands may be sent again once for each such fault, and not only once in all. A receiver that has died unnoticed in the last few seconds is awaited from then, and not from the seal.

**Tests.** `finished_receiver_fails_after_reroute_or_restart.py`, and `a_finished_receiver_may_die_though_its_flows_were_first_saved_elsewhere`.
