# An upgrade failed open coflows on a host with many sources

**Found by** the tester of the limits.

**How it showed.** Under 0.3.0 a host had 360,000 sources. After a rolling upgrade, adding one flow failed their coflow with `too_large`, and a small one beside it with `overloaded`.

**Cause.** Old coflows are charged [the new weights](manifests-exhaust-memory.md), which puts the host over its limit. It then refuses any growth, and a refused batch fails its coflow.

**Open.** The changelog has the step that avoids it: raise `limits.max_host_flows` before the upgrade. With twice the default, both coflows completed (one run). Other tenants keep [their set-aside part](large-manifests-take-other-tenants-part.md). These rules were weighed, and none was built:

| Rule | Why not |
|---|---|
| Never refuse an admitted coflow's growth | One open coflow could then take any amount of memory |
| Do not count what a host rejoins past its limit | Each restart could make room for as much again |
| Allow a sixteenth more than it rejoined | The coflow fails some 20,000 sources later |
| Charge coflows of 0.3.0 at the old weights | It needs a mark in the record that survives a roll-back. This is the one to try |

**Test.** `tests/faults/stopping/upgrade_fails_open_coflow_for_memory.py`.
