# A host at several limits at once passes 1 GiB

**Found by** adding up [the budgets](manifests-exhaust-memory.md). It was a known issue with no test, and is open.

**How it shows.** One host has 200 stalled readers (116 MiB), and takes coflows of extents until it refuses one (961 MiB). It is then sent two manifests of 500,000 single flows, which it parses and refuses. It peaks at 1,237 to 1,286 MiB in three runs, and at 435 without the extents. Nothing fails unless the machine lacks that memory.

**Cause.** Each use has a budget of its own, and they add up to more than the manual allows: 640 MiB for flows and sources, 256 for the parse, 128 for bodies, 192 for kept and stewarded manifests, 64 for those of calls, about 100 for readers and 96 for unsynced bytes.

**No fix was made.**

| Tried on paper | Why not |
|---|---|
| Lower the budgets until their sum fits | The others leave under 200 MiB for flows and sources. Hosts that never come near 1 GiB would refuse two thirds of what they now take |
| Parse no large body while the host's sources are near their limit | A host takes calls for coflows that it has no part in, and open ones need their batches. It also mends only this mix: the peak before the parse leaves no room for unsynced bytes |

What is left to try is one budget that all these uses draw on, with a floor for each. It spans the engine, the front and the store.

**Test.** `tests/faults/stopping/all_limits_at_once_pass_memory.py` is expected to fail.
