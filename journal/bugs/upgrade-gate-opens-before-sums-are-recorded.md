# The gate after an upgrade from 0.2.0 opens before the sums are recorded

**Found by** tests of the operator's tools.

**How it shows.** `handovers_left` is 0 on every host, a disk is replaced at once, and reads give `data_lost` although their sources are unchanged.

**Cause.** The gate counts flows that are being read back. Their sums reach the register later.

**Fix.** A receiver also counts each complete coflow whose sum it has, until it hears that the register has it too. One that has lost a copy has no sum, and does not shut the gate.

**What failed.** With the count alone the gate never opened, as nothing told a receiver of its recorded sum. The steward now does. A flag that was set when the verdict was told missed receivers that had it from their brief.

**Cost.** One more order for each receiver of such a coflow, and a pass over the host's coflows for each reading of its counters.

**Tests.** `tests/faults/wrong/upgrade_gate_opens_before_sums_are_recorded.py`, and `old_formats::a_receivers_disk_may_go_as_soon_as_no_handovers_are_left`.
