# Reading before the verdict took a steward past 1% of control bytes

**Found by** tests of the stewards' fixes. A host that only admitted 16 coflows sent 2.1 to 2.4% of a link of 0.1 Gbps.

**Cause.** Writes of [readings](read-flow-comes-back-changed.md) were spaced for each coflow, and their size was not counted.

**Fix.** A host has one budget for all its stewards, of a 150th of its link, charged for each write and each flow. The script then measured 0.41, 0.33 and 0.21%.

**Cost.** Past about 7,000 early reads a second for each Gbps of the steward's link, readers wait for their turn or the verdict, also those of that host's other coflows. No turn is more
than 4 s away, so that no read times out. A host whose coflows have more than four seconds' worth read in every four seconds can therefore still pass 1%.

**Tests.** `early_reads_pass_control_budget.py`.
