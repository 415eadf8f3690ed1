# Halving what a stage and a flow cost: each target

**Of these targets only the stage beside a giant was met, and [not in the last run](#on-a-quiet-machine-without-the-layout-by-profile). The others are missed for one reason above all: a stage is some forty passes of cold code and eighteen syncs, and no step has a fifth of it.**

Ratios are over 0.6.0 (`495d06da`), or for a design over the same build without it. The linked entries have the machines and every run. `scripts/stage_cost.py` times the first five rows and the reads.

| Measure | Target | Figure | Measured cause | Designs tried, each alone |
|---|---|---|---|---|
| A lone stage's time and CPU | About 0.65; 0.5 | 0.78; 0.75 | Seven tenths of a worker's time is outside the kernel, fetching code. Two syncs in a row are three tenths of the time | [Other threads take the turn](turns.md): 0.96; 0.96. Polling: 1.19; 1.74. [Fewer datagrams](quiet-stages.md): 1.02; 0.97. **A layout by profile: 0.89; 0.85** |
| Its wake-ups | 0.33 | 0.84 | A sync sleeps three times on this device, so the syncs alone pass the target | **The store reports its own syncs: 0.91. Acknowledgements at leisure: 0.93.** [Writes to a quorum only](writes-of-a-stage.md): two syncs fewer, and a worse tail |
| The same beside a giant, over its time alone | 1.2 | 1.07 in memory, 1.13 on a disk | Met. Its grants waited behind the giant's | [No grant](first-bytes.md): 0.80. **Grants that pass the pace: 0.92, 0.94** |
| Open, add and seal, over one call | 1.3 | 2.0. In two calls, 1.3 to 1.4 | Five rounds of the keepers in a row for one, and three must stay | [**The opening brings a batch: 0.75. A batch seals: 0.96.**](joined-calls.md) Unsafe: no promises 0.90, early shares 0.91, both 0.79 |
| Small stages for each core | 2 | 1.36 | A flat profile: control 24%, the workers' sockets, transport and waits 31%, the store 20%, the API 15%, sources 7% | [**A layout by profile, with the designs above and not timed apart: 1.36.**](quiet-stages.md) [A quorum first](cost-of-a-stage.md), in 0.6.0: 1.01 to 1.04. mimalloc: 0.97 |
| `blocks`: the mean; the gain on TCP; CPU over TCP's | 0.6; 2; 1 | 0.79 to 0.82; 1.2; 1.14 | A flow adds 3 to 4 µs in a row. With none it would be 0.68; 1.46; 1.05, since each byte is copied, sealed and summed | [**Longer bundles and packed numbers: 0.98.**](cost-of-a-flow.md) One flow for each pair, as a bound: 0.83. Pages for tables: no gain |
| `volleys`: the mean; the smallest quarter over TCP's | 0.7; 1.3 | 0.86; about 2 | The mean is the ideal's plus a lone stage's time. With no keepers at all it falls only 11% | [Other threads take the turn](turns.md): no gain. **A layout by profile: 0.97.** [Polling](prompt-workers.md): 0.82 under a trace, for 28% more CPU, and no gain later. [`SCHED_BATCH`](ordinary-priority.md): 0.91, and far worse beside spinners |
| Reading 16 kB flows | 1.5 | 1.2 | A reducer's 3.2 MB lie in about 80 runs. Filling the page cache, the copy out of it and the socket take half of the CPU | [**All loads at once: 1.3. Remembering what was read ahead: 1.1 on the mean.**](reading-small-flows.md) Direct reads: 0.70. No copy for framing: 0.89. Huge pages: 1.0 |
| A steward's CPU for 4,000 senders | 40 ms | 40 to 81 ms with no LTO, from 472 | Flat and linear: encoding and queueing shares 23%, asking for sums 15%, the index 10%, new links 9% | [**An index of marks, and cues: 0.18.**](linear-steward.md) Sums that nobody asks for, as a bound: 0.74 to 0.98. mimalloc: 0.71 to 0.81 |

Bold designs were kept. mimalloc was not, for [its pauses under a latch](many-flows.md).

The profiles and mimalloc's figures are from three cores of a very busy machine with no LTO. There the steward took 40, 42, 73 and 81 ms in four runs of one stage, so that row needs a quiet machine and the shipped build.

We also meant to read small flows ahead into the store's own huge pages, which would spare the page cache's filling and one copy. A trace of 200 such reads ruled that out: half of a receiver's stretches of 2 MiB, 300 MB, were partly read at once.
Huge pages in the page cache, filled through a map, took a script's CPU for 3.2 MB from 2.3 ms to 0.5, and in another run to 3.8. In the daemon a call's mean went from 6.5 and 5.5 ms to 6.1 and 5.8, and its median fell a tenth.
That is too little for [the risk on a failing disk](reading-small-flows.md). It is in `c3f6d579`, and `54f61121` removes it.

## On a quiet machine, without the layout by profile

`scripts/stage_cost.py` ran 0.6.0 and `2f75e014` in turn, on 32 cores and one disk. Both were built by `cargo build --release`, so **these lack the layout that the packages have, and are worse than the table above.** Cells are 0.6.0's figure and then the new one.

| Case | Median, ms | Mean | CPU, ms | Wake-ups | Syncs |
|---|---|---|---|---|---|
| `one-call` | 3.32, 2.92 | 3.34, 3.00 | 9.9, 9.2 | 192, 162 | 18.0, 17.3 |
| `open-add-seal` | 6.44, 5.48 | 6.56, 5.61 | 18.4, 14.5 | 362, 242 | 45.5, 37.4 |
| `add-seals`, new only | 5.12 | 5.18 | 12.2 | 228 | 31.3 |
| `open-adds`, new only | 3.38 | 3.49 | 11.8 | 216 | 25.5 |
| `giant` | 5.41, 5.00 | 5.99, 5.72 | | | |
| `reads` | 5.09, 4.45 | 5.64, 5.30 | | | |
| `rate`: 4,950 and 4,825 stages | 36.6, 32.6 | 36.7, 34.1 | 3.50, 3.52 | 54, 53 | 5.9, 5.9 |

So a lone stage takes 0.88 of 0.6.0's time and 0.93 of its CPU, two calls take 1.16 times one, reads are 1.06 times as fast, and a core does no more small stages than before.
**Beside a giant a stage takes 1.7 times its time alone here,** so that target is missed in this run. We have not found why it differs from the table's.
