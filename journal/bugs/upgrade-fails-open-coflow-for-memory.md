# An upgrade failed open coflows on a host with many sources

**Found by** tests of the limits.

**How it showed.** Under 0.3.0 a host had 360,000 sources. After a rolling upgrade, adding one flow failed their coflow with `too_large`, and a small one beside it with `overloaded`.

**Cause.** Old coflows were charged [the new weights](manifests-exhaust-memory.md), which put the host over its limit. It then refused any growth, and a refused batch fails its coflow.

**Fix.** A host keeps the weights under which it took a coflow on. It marks each stored charge with an addition, and one without the mark counts only for its names, as under 0.3.0. A roll-back needs nothing: 0.3.0 drops the mark of
a coflow that it lets grow.

| Considered | Why not |
|---|---|
| Never refuse an admitted coflow's growth | One open coflow could then take any amount of memory |
| Do not count what a host rejoins past its limit | Each restart could make room for as much again |
| Allow a sixteenth more than it rejoined | The coflow fails some 20,000 sources later |
| Mark the coflow's record | Every keeper's copy would take an allocation more, and every share a field |

**Cost.** Two bytes for each stored charge. Until its old coflows are released, a host may need their memory beside its limit.

**Left.** An old coflow meets the new limit at a host that first joins it after the upgrade, or has lost its disk, as any new coflow does.

**Tests.** `tests/faults/stopping/upgrade_fails_open_coflow_for_memory.py`, and `limits::a_coflow_keeps_the_weights_that_its_host_took_it_on_with`.
The script is marked as needing a quiet machine. Its sender takes 50 s of CPU, and with a load of 150 to 240 on 32 cores it failed in two runs of eight. One of those was looked at: both batches were taken, and the last wait gave `unavailable`.

A separate review checked the mark. On two cores shared with 6 or 12 busy loops, a status after a restart gave `unavailable` at its 20 s, in both runs. That is the documented answer of hosts that are too busy to vote, and later calls found the coflows open.
Under 0.3.0, with 6 loops, that status took up to 18 s, and on four cores with none this release took up to 6 s. A version of the script that repeats such calls failed 3 runs of 5 at a load near 190: the large coflow was still `running` a minute after the seal.
It is slow and not stuck. The restarted sender takes 47 to 57 s of CPU to get through its sources, and four runs with a longer wait completed 27 to 35 s after the seal, at a lower load. So the script does measure a share of a core, and stays as it is.
