# Beside a holder of 0.5.0, a lost flow is `unavailable`

**Found by** the tester of the fixes to denials.

**How it showed.** A flow's source and both copies were gone, and the other holder ran 0.5.0. A read gave `unavailable` and blamed a sound disk, where `data_lost` was due.

**Cause.** By reading: the search takes an answer that says nothing of former disks for a doubt, and 0.5.0 never speaks of them.

**Fix.** None yet. Taking that silence for a denial could call an intact flow lost.

**Test.** `denials/older_holder_makes_lost_flow_unavailable.py`, expected to fail.
