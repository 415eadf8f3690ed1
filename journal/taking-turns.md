# What a stage waits for on fast links, and turns on busy cores

**Not kept: threads that take turns on busy cores, longer batches there, and less credit at 100 Gbps. `hundred`, `busy-plain` and `fast` still miss their targets against 0.6.0.**

All figures are from 32 virtual Zen 3 cores, Linux 6.18, with `hundred` cut to 2 s and the others to 2.5. Both releases were built with thin LTO. Variants ran in turn, and bytes were read back in only one run.

## Where it stands

Each cell is seeds 8101 to 8103. `hundred` ran twice on each, and the others once. The machine slowed during `fast`.

| Case | Mean over 0.6.0's | Target | CPU over 0.6.0's (target 0.75) | Over the reference (1.2), or the ideal (1.15) |
|---|---|---|---|---|
| `hundred` | 0.75, 0.65, 0.71 | 0.65 | 0.91, 0.85, 0.90 | 1.20, 1.28, 1.19 of the reference |
| `busy-plain` | 0.80, 0.91, 0.68 | 0.7 | 0.83, 0.84, 0.78 | 0.95, 0.95, 0.87 of the reference |
| `fast` | 0.95, 0.97, 0.81 | 0.8 | 0.86, 0.91, 0.87 | 1.23, 1.42, 1.46 of the ideal |

## What a stage waits for

Mean ms from a stage's arrival, on seed 1, before [long bursts](long-bursts.md). One run each.

| Stages | Ideal | Call begins | Open | First grant | Last grant | Last burst queued | Last data taken | Saved | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| `fast`, smallest quarter | 0.9 | 0.4 | 1.4 | 1.9 | 2.8 | 3.2 | 4.0 | 4.5 | 6.2 |
| `fast`, third quarter | 12.4 | 0.4 | 1.3 | 2.0 | 15.0 | 15.5 | 16.4 | 17.0 | 19.2 |
| `fast`, largest 3% | 237 | 0.3 | 1.3 | 2.6 | 275 | 275 | 277 | 278 | 286 |
| `busy-plain`, smallest quarter | 0.9 | 0.3 | 2.5 | 4.6 | 9.3 | 10.3 | 13.0 | 15.7 | 21.5 |
| `busy-plain`, largest 3% | 237 | 0.3 | 2.0 | 4.4 | 526 | 527 | 532 | 534 | 538 |

**`fast` misses its ideal by a fixed 5 to 6 ms for each stage,** where the target leaves 3.9. About 2 ms pass before the first grant, 1.8 from the last grant to the save, and 1.8 on the verdict.
Between its first and last grant a stage takes about what the ideal does. The simulator, in which work takes no time, gives 29 ms for the ideal's 25.7, which is already 1.13.

**The CPU is the kernel's.** Of 2.66 CPU-s/GB in a sampled `hundred`, tmpfs took 0.67, the source and the sockets 0.77, and the virtual network 0.30. The cipher took 0.18, the CRC 0.09 and the digest 0.07, each once at each place.
The lean reference takes 0.68 to 0.77 of 0.6.0's CPU there, so the target of 0.75 is its level. Polls, yields and looks at files take under 0.06 together, so fewer calls could save 2% at most.

**Sources are read 1.00 to 1.03 times** in these cases. `tagflow bench` read them twice, because it asked for a bound answer and only then waited. It now calls as `tagflow submit --wait` does.
A caller that wants a bound answer before its bytes may leave needs two reads: one before the answer, and one when its rank allows. [Summing as they leave](passes.md#summing-bursts-as-they-are-sent) did not change that.

## Turns on busy cores

Senders and receivers waited for cores twice as long as they ran. We guessed that the kernel makes a thread that has just run wait for a tick, while a rested one gets a core at once.
So in `e0448968`, a thread that had worked for 0.3 ms left its next load or look to the one that had rested longest, and a worker let another listen. `6aebcf27` doubled the receivers' batches. `06fb6b62` removes both.

| `busy-plain` | Mean on seed 1, ms | Seeds 8101 to 8103 | Their p99 | Their CPU-s/GB |
|---|---|---|---|---|
| **Neither** | 65.0, 56.0, 66.0, 65.7 | 60.6, 62.3, 59.7 | 328, 661, 734 | 2.27, 2.22, 2.14 |
| Senders and receivers take turns | 61.4, 63.8, 63.0, 66.0 | | | |
| Workers too | 67.4, 65.8, 67.2, 58.6 | | | |
| That, with more threads and twice the rest | 62.9, 59.1, 60.5, 56.2 | 65.0, 58.8, 59.1 | 362, 866, 927 | 2.44, 2.40, 2.18 |
| Turns, more senders and slices of 0.4 ms | 58.2, 57.3, 66.9, 53.9 | 62.9, 55.2, 57.6 | 348, 642, 760 | 2.37, 2.28, 2.13 |
| Longer batches | 67.3, 55.2, 60.4, 62.8 | 64.6, 59.2, 60.4 | 432, 733, 726 | 2.16, 2.20, 2.06 |
| Turns and longer batches | 66.9, 60.2, 62.5, 56.1 | 58.4, 61.2, 58.9 | 358, 884, 982 | 2.27, 2.23, 2.08 |

The guess was wrong. With turns the receivers still waited 38 s for 17 s of work, as they did without. They probably wait behind [each other](ordinary-priority.md), which turns do not change. Longer batches save 3% of the CPU, and raised the p99 in six pairs of seven.

## Less credit at 100 Gbps

| `hundred`, seeds 8101 to 8103, twice each | Mean, ms | p99 | CPU-s/GB |
|---|---|---|---|
| **As it is** | 17.6 | 186 | 2.10 |
| Half the quantum | 16.7 | 201 | 2.05 |
| Half the window | 17.0 | 196 | 2.05 |

Each gains 3 to 5% in the mean, which is within the noise, and loses more in the p99. On seed 1, eight receivers for fourteen took only 1.8 CPU-s/GB, and stages half as long again.
