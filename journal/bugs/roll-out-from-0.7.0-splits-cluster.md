# A roll-out from 0.7.0 split the cluster in silence, and a roll-back did not start

**Found by** a tester of the operator's tools, and by a design review.

**How it showed.** An upgraded host could not shake hands with the others, and no log or counter said why. With half of the hosts upgraded, every call was `unavailable`. Back on 0.7.0, keepers exited on a record that they could not decode, and advised an empty disk.

**Cause.** The wire and the records had changed under the same version numbers.

**Fix.** [Wire version 6 and disk format 6](../release-0.8.0.md), which both programs refuse by name.

**Tests.** `roll_out_from_0_7_0_splits_cluster.py`, `roll_back_to_0_7_0_refuses_disks.py`.
