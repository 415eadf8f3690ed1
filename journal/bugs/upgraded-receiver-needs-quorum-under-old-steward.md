# In a rollout, an upgraded receiver needed a quorum for a complete coflow

**Found by** tests of the stewards' fixes. With a steward of 0.3.0 and no keepers, the read gave `unavailable`.

**Cause.** [Readings](read-flow-comes-back-changed.md) have a receiver serve unaided only once it knows the verdict, which 0.3.0 does not tell one that has all its flows.

**Fix.** A share that has the key now has its list of readings, even if empty. A receiver that has the key and all its flows, and had no list, asks for the verdict, with a request for
no flows, at pauses that double from 50 ms to 4 s. Serving on the key alone would have been simpler, and would have brought back the old receiver's wrong bytes.

**Cost.** Two bytes in such a share, and a few requests from an early reader's host. With the list in every share, two of the simulator's figures moved just past their limits.
Under an older steward, the receiver of a coflow that stayed open for long may hear the verdict up to 4 s late.

**Tests.** `upgraded_receiver_needs_quorum_under_old_steward.py`.
