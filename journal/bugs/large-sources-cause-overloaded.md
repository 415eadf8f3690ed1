# Large coflows had new ones refused as `overloaded`

**Found by** a tester of the fixes.

**How it showed.** At 120 coflows of 2 GB a second, up to 180 of 600 were refused, though they only waited for their link.

**Cause.** Since [every source is summed](../bytes-of-the-call.md), such an admission takes 0.5 s. The throttle took that for a queue.

**Fix.** A sender that holds a call for 16 MiB or more says so, and that admission is not timed.

**Test.** `load/large_sources_cause_overloaded.py`.
