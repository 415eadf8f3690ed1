# An upgrade failed open coflows on a host with many sources

**Found by** the tester of the limits.

**How it showed.** Under 0.3.0 a host had 360,000 sources. After a rolling upgrade, adding one flow failed their coflow with `too_large`, and a small one beside it with `overloaded`.

**Cause.** Old coflows are charged [the new weights](manifests-exhaust-memory.md), which puts the host over its limit. It then refuses any growth, and a refused batch fails its coflow.

**Open.** It is not fixed.

**Test.** `tests/faults/stopping/upgrade_fails_open_coflow_for_memory.py`.
