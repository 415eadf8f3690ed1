# The final check of 0.7.0

No run gave a wrong byte or a second verdict. The machine was shared with other work throughout.

| Check | Result |
|---|---|
| A record of what clients sent and got under kills, pauses, cuts, and full, empty and old disks. Its load and judge were written by a model that wrote none of the product, with spares, `final`, streaming reads and the joined calls | 2,276 coflows and 7.6 GB under 572 faults broke no promise. 83 sound coflows failed: 57 for a full disk, and 26 for a host that was away for about the host timeout. The judge caught 10 planted faults of 10 |
| The same after the last fixes, twice | The first run failed. Its load sealed with independent batches, which had just been forbidden, so it now seals by a call. And an older judge took three `host_lost` for false: they were of a destroyed host's only copies, as in 0.6.0. The second passed, with 1,781 coflows |
| The four-step walk | 244,160 walks. Two failed, for [an excuse that named the wrong spare](changed-tests-of-0.7.0.md#the-four-step-walk-and-a-quiet-script), and their share passes now |
| `LOST_STATE=all` | Passed |
| The 49 quiet scripts, on five to eight cores each | 43 passed and four showed their known issues. `flood_of_reads_stalls_its_host` did not show its own, and one was outdated |
| `packaging/build`, with the profile's layout | It made all ten files. `checks.local` on that program passed two runs of four. The others left bytes after a journal's damage, which is meant, and is now a known issue |
| 324 scripts as they were at 0.6.0 | 313 hold. Ten fail in set-ups that this release has changed, and their versions in `tests/faults` pass. One is assumption A6 |
| A disk of each released format | They open, in `crates/tagflow/tests/disks` |
| The ignored tests of the protocol | One of 10,000 hosts had an outdated set-up. The largest models, of six keepers, had not ended when this was written |
| The soak on the last code | Of 7,000 fresh seeds, three failed, and two older ones still do. The target was 100,000 |

Not run: `.ci/slow` from end to end, and the soak's ranges without lost quorums or spares beyond what CI plays.

## What the release adds

Source files have 145,600 lines that are neither blank nor comments, where 0.6.0 had 129,400. That counts the tools, the clients and inline unit tests. It was not counted for each issue.
