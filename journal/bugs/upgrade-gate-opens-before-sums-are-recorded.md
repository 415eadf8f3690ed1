# The gate after an upgrade from 0.2.0 opens before the sums are recorded

**Found by** the tester of the operator's tools.

**How it shows.** `handovers_left` is 0 on every host, a disk is replaced at once, and reads give `data_lost` although their sources are unchanged.

**Cause.** The gate counts flows that are being read back. Their sums reach the register later.

**Test.** `tests/faults/wrong/upgrade_gate_opens_before_sums_are_recorded.py`, which is expected to fail.
