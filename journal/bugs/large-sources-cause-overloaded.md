# Large sources have new coflows refused as `overloaded`

**Found by** the tester of the fixes to sources.

**How it showed.** Coflows of 2 GB were submitted at one host, 120 a second, and some were refused. At 30 a second none was. 0.5.0 admitted all.

**Cause.** Our [wait for a source's sum](../bytes-of-the-call.md) holds an admission for 0.5 s, which the throttle takes for overload.

**Fix.** None yet. The steward must learn that a sender held the call for a sum, and leave that transit untimed. A shorter hold would fail more sound files.

**Test.** `load/large_sources_cause_overloaded.py`, expected to fail.
