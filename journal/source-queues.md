# Waiting for a source's disk

## The problem

A burst whose bytes are not cached goes to a thread that may wait. Those threads had one queue, and while it was full the workers took no bursts at all. That keeps
rank order for nothing, since the transport chooses late. But one slow disk then sets the pace of every flow, and a burst of 60,000 one-byte extents takes seconds.

## Options

| Option | Why not, or why |
|---|---|
| One queue, and a read is replaced after 250 ms | Others stand still for that long, again and again |
| Read ahead into the daemon's own buffers, and spend credit only on bytes in memory | The cleanest for the link. It needs a way to unspend a burst, a cache with a cap, and a copy. Not built |
| Always pause a source whose line is full | Its credit goes back and must be asked for again, so a disk that nearly keeps up would idle for a round trip each time. Not built |
| **A line for each disk. Hold the workers behind a quick one, and pause sources behind a slow one** | Chosen. Quick means that it fills half the link |

Paused sources are resumed best first, one more each millisecond and then doubling, because one whose receiver is busy brings no work. One choice in 16 ignores rank.

## Results

Real daemons on loopback at 10 Gbps, on a machine with a load of 25 to 35. The first two rows are single runs, with stages of 1 MB beside four flows of 60,000 one-byte extents
at the end of a path of 900 directories.

| | 0.2.0 | One queue (679706f) | Lines |
|---|---|---|---|
| The worst of the other stages | 15,363 ms | 561 ms | 34 ms |
| The four flows themselves | 19 s | 5 s | 19 s |
| 400 MiB, not cached, from ext4: medians of three, three times | 394 to 460 ms | | 390 to 443 ms |
| 80 MB in 20,000 extents: the same | 195 to 236 ms | | 185 to 215 ms |

Bursts of thousands of extents are read one at a time on purpose, so that one manifest cannot take every core.

The uncached file first took 560 ms, in one noisy run. The likely cause, since removed, was that a source which had just been resumed and paused again
waited out the millisecond that is meant for the next one.

Several slow disks were tried only in the unit tests' model. There the best of five sources gets over three quarters of a slow disk, and a dead disk and two slow ones leave
over 74% of the link to a cached source.
