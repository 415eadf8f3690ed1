# Under load, a slow link is named late to some stages

**Found by** the checker of the fixes to slow hosts, who ran `tagflow bad-host --faults slow-link` again. It is open.

**How it shows.** The manual says that a slow link is reported after about 1 s, and in the published runs every stage that waited 2 s had been told.
Each cell is one run, on a machine with a load of 100 to 500 on 32 cores: when a client first heard, and the stages that waited 2 s untold.

| Daemon | Seed 11 | Seed 12 | Seed 13 |
|---|---|---|---|
| `7c0bd325`, of the published runs | | 0.7 s, 0 of 36 | |
| 0.3.0 | | 0.7 s, 0 of 39 | |
| `7186010a` | 0.6 s, 9 of 65 | 3.0 s, 34 of 67 | 0.7 s, 17 of 60 |
| `88defccc` | 0.7 s, 11 of 64; 0.7 s, 1 of 58 | 3.0 s, 34 of 49; 1.9 s, 17 of 62 | 1.8 s, 56 of 74 |

The stages that involve the host took 2.2 to 2.8 s on seed 12, against 1.8 s with the two older builds. No healthy host was named, and no byte was wrong.
A slow disk was named after 0.6 s, and to every such stage, on seeds 11 and 12.

**Cause.** Not found. It seems to have come between 0.3.0 and `7186010a`, though each older build had only one run. Seed 13 suggests that [the fix for level receivers](level-receivers-called-slow.md) adds to it.

**Tried.** One run each on seed 12, side by side, with a rule taken out:

| Without | First heard | Untold |
|---|---|---|
| Senders that lag, whose credit a probe of the downlink does not wait for | 0.8 s | 5 of 64, in a run whose bystanders were disturbed too |
| The uplink's room for queues that are apart | 0.8 s | 0 of 39 |
| The modest claim of a host that was held back | 1.0 s | 0 of 41 |

`7186010a` lacks the last rule and fails, so single runs do not tell these apart. Each rule fixes another bug, so none was taken out.
Next, repeat them on a quiet machine, the second first: if a host takes its own slow uplink for queues that are apart, its gauge no longer sees it. A run needs about 9 GB of memory.

**Test.** `tests/faults/starving/slow_link_is_named_late.py` is expected to fail.
