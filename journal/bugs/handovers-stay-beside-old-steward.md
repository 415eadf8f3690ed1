# `handovers_left` stays above 0 beside stewards of 0.3.0

**Found by** tests of the fix for replaced live hosts.

**How it showed.** Coflows completed under 0.2.0. Three hosts went to 0.3.0 while the fourth was down, which then started under this release. Its count stayed at 20 of 20. A regression of bb370d8e.

**Cause.** A receiver counts its sum until it hears that the register has it. Only this release's steward tells it, and it never asks.

**Fix.** While its sum is unrecorded, a receiver sends the steward a `Fetch` of no flows now and then. Both releases answer that with the verdict, which has the recorded sum.

**Cost.** One question and one order for each such coflow and receiver, at the interval of repeated fetches, until the sum is recorded.

**Test.** `tests/faults/stopping/handovers_stay_beside_old_steward.py`, which fails without the fix.
