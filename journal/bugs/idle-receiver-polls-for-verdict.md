# A receiver that had served an early read asked for the verdict for ever

**Found by** tests of the stewards' fixes. With 12,000 idle coflows, a host sent 1.9% of a link of 0.1 Gbps, and 0.3% under 0.3.0.

**Cause.** A receiver [asks a steward of 0.3.0](upgraded-receiver-needs-quorum-under-old-steward.md) for the verdict, and knew a newer one by the list of readings in its share. A draft's share has none.

**Fix.** The order that gives the key before the verdict now says that the verdict will follow. Under an older steward the questions [have a budget](old-steward-verdict-heard-seconds-late.md).

**Cost.** Two bytes for each receiver that serves an early read.

**Tests.** `idle_receiver_polls_for_verdict.py`, and `a_receiver_that_has_served_an_early_read_waits_for_the_verdict_in_silence`.
