# Large manifests took a daemon past its memory

**Found by** following up earlier suspicions; it was a known limit.

**How it showed.** Ten coflows of 100,000 late sources, and one body of short names, took a daemon to 2,067 MiB. The manual says to allow 1 GiB.

**Cause.** Limits counted flows, names and coflows, but not what costs most. Peaks of one daemon, one run each on a busy machine:

| Work | Peak | So about |
|---|---|---|
| Receives 500,000 flows of a shuffle | 173 MiB | 330 bytes a flow |
| Sends 300,000 single flows | 343 MiB while they are late, 679 while they move | 1.1 to 2.2 kB a source |
| Receives a shuffle with 1,000,000 entries | 147 MiB | 140 bytes an entry, before any flow comes |
| Parses 65 MB of one-letter names, and then refuses them | 780 MiB | 60 bytes a string |
| Parses 1,000,000 single flows | 413 MiB | 410 bytes a flow |
| Keeps 60 MB of names that do not compress | 144 MiB, and 248 as a peer restarts | 2 to 4 times their size |
| Takes over a coflow that expands to 1 GiB, and sends a quarter of it | 876 MiB | Half of that for the takeover |

Nothing at all bounded the manifests that a host keeps, but the count of coflows.

**Fix.** `control/shares/footprint.rs` weighs flows and sources, and a member refuses what passes its budget. A steward refuses a manifest if it has too many, as steward or as keeper. A body is weighed before it is parsed. A coflow may expand to half as much as before.

| Considered | Why not |
|---|---|
| Refuse by the daemon's measured memory | A flow's memory comes long after its admission, and freed memory stays resident |
| One budget for all roles | A full sender would refuse, as a keeper, coflows that it has no part in |
| Keepers tell stewards that they are full | An open coflow's next batch would still go by old news |
| Deal a large coflow in several passes | A takeover would take several times as long, and the next keeper would step in |

**Cost.** By default a host has at most about 300,000 sources, where it could have 2,000,000. A batch has at most about 600,000 single flows. `limits.max_host_flows` raises all but the last.

**What the fix does not bound.** The weights are estimates, and the budgets add up to about 1 GiB before any buffers, so a host that is at all of its limits at once could still pass that. The store's index grows with what is saved, which the manual now says.

We tried for that with one host at its limit of open sources, then of manifests too, and then parsing 500,000 single flows. It peaked at 447 to 459, 696 to 706, and 788 to 804 MiB in three runs. Its buffers for reads and
received bytes were empty, and may take about 200 MiB more, so this neither showed the bug nor ruled it out. [Another mix](all-limits-at-once-pass-memory.md) does show it.

50,000 coflows that fail at once were a lead too. With 49,000 whose sender died, the steward went from 147 MiB to a peak of 317, and the others to at most 195 (one run). That is past the 256 MiB for live coflows, and well within the 1 GiB.

**Tests.** `tests/faults/stopping/manifests_exhaust_memory.py`, `limits::a_host_that_keeps_large_manifests_takes_only_small_ones_until_a_release`.
