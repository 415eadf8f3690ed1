# A short stage among many, at ordinary priority

**Kept: the kernel chooses which worker wakes, a standby sleeps on a timer that the others put off, and a record's sync goes straight to a worker.
The target was missed. No wait of a short stage is over a fifth of its time, and nothing that we tried took more than a tenth off the mean of `volleys`.**

The trace, the two C programs and the designs that lost are a patch in `48050d6b`, which `255a53e8` removes.

In `volleys` the smallest stages took nearly three times as long as under pooled TCP. The mean was 14 to 16 ms, against an ideal of 6.2, of which the giants are 4.7.
So the mean is about the ideal plus what a short stage takes, and a gain of 1.9 would need that under 3 ms.

Runs are of seed 1 unless another is named, cut to 1.5 to 3 s, with memory for disks and no bytes read back. *Zen 3* is 32 quiet virtual cores with Linux 6.18, where equal runs differ by up to a tenth.
*Xeon* is 32 with Linux 7.3, beside other work. Both tick every 4 ms. The first run on each machine is left out, since its memory was cold.

## Where the time goes

Each daemon wrote its events to a mapped file. These are mean µs from one step to the last event of the next, for the smallest quarter of the stages, at `ae6609c8`.

| | Client | HTTP | Control | Shares | Open | Offer | Grant | Sent | Data | Synced | Report | Verdict | All |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Zen 3 | 943 | 511 | 319 | 651 | 830 | 207 | 596 | 377 | 738 | 666 | 970 | 1,690 | 8,500 |
| Xeon | 387 | 400 | 258 | 676 | 607 | 230 | 545 | 379 | 599 | 625 | 852 | 1,415 | 7,000 |
| Xeon, real-time | 401 | 226 | 56 | 279 | 213 | 80 | 199 | 135 | 292 | 306 | 244 | 550 | 3,000 |

We had guessed at queues in the network, and at the giants' hold on the window. Both were wrong. On Zen 3 the median message took 113 µs, and an offer had its grant after 16.
The time is in the tails, since each step waits for the last of several hosts. A stage takes 32 passes of control, 28 of their datagrams and 12 records. A pass took 64 µs at the median, and 1.2 ms at p99.
A host's workers ran for 40% of the time and **waited for a core for another 30%, on a machine that was two thirds idle**. Stages come up to 16 in a row, so they queue there.

### Why idle cores went unused

In a small C program, one thread woke another that had last run on the same core, and then kept running. On Zen 3 the woken thread stayed behind it 80 to 100 times in 100, with 21 to 31 cores idle. On the Xeon it never did.
A second program passed tokens among threads that each worked for 0.1 or 0.3 ms. These are its waits for a core on Zen 3, in µs a hop:

| Threads, tokens | Ordinary | Idle cores kept from halting | Pinned, and moved on a wait | Moved on a wait | `SCHED_BATCH` | Real-time |
|---|---|---|---|---|---|---|
| 32, 8 | 113 | 4 | 12 | 104 | 93 | 0 |
| 32, 16 | 47 | 12 | 8 | 52 | 42 | 0 |
| 48, 28 | 40 | 40 | 80 | 46 | 42 | 3 |

So this kernel wakes no ordinary thread on a core that has halted. Our reading is that the hypervisor shows such a core as preempted. Bare metal should not do that, and we had none.

## What was tried

Means in ms on Zen 3, with the smallest quarter in brackets. Each cell is one run with one switch, unless it names more.

| At `ae6609c8` | `volleys` | `blocks` | `busy-plain` |
|---|---|---|---|
| Pooled TCP | 19.2, with 10% steal | 53 | 92 |
| None | 14.5 (6.6); 16.5 with the trace | 54 | 69 |
| Slices of 0.1 ms for workers | 15.5 (7.6) | | |
| Those, and `SCHED_BATCH` for bulk | 14.0 (6.4) | 57 | |
| A quarter of the cores for workers, calls and sources alone | 15.4 (7.6), with the trace | 59 | 70, with those slices |
| A worker polls for 0.3 ms before it sleeps, for 28% more CPU | 13.5 (6.0), with the trace | 61 | |
| Those slices, and all workers listen | 13.7 (6.2) | | |
| The same, but the longest rested of 6 or 8 wakes | 15.4 (7.4) | 70 | 86 |

| With the [inlets](receiving.md), on another machine | `volleys` | `blocks` | `hundred` | `busy-plain` |
|---|---|---|---|---|
| Pooled TCP | 16.2 (2.7) | 56 | 22.3 | 83 |
| None | 13.9 (6.3) | 51 | 20.1 | 87 |
| **Records' syncs go to a worker, and no relief is called for a pass** | **13.6** (5.9) | **49** | | |
| **All workers listen** | 14.1 (6.6) | | **18.4**, with the syncs too | |
| Pinned, and moved on a wait | 13.7 (5.9) | 72 | 25.1 | 89 |
| The API's, the sources' and the receiving threads run control themselves | 13.9 (6.2) | | | 84, with the first change |
| A short coflow has two more quanta of window, pace, offers and demand | 13.8 (6.3) | 53 | 20.7 | 85 |
| Twice the quantum | 16.5 (8.8) | | | |
| Two or three lanes, for six | 15.0 (7.6) | 50 | | |
| Workers send no burst themselves | 14.4 (6.8) | | | |
| Idle cores kept from halting, as a bound | 13.1 (6.0) | | | |
| Real-time priority, as another | 13.1 (6.2) | | | |

Pinning cured the model, and failed where the daemons need most of the cores. The two bounds surprised us, and neither is clean: spinners slow their sibling threads, and real-time daemons delay the Python client.
But they suggest that cores on time would not be enough, while a stage's passes take 3 to 4 ms in all.

On the Xeon we also had a pass send its datagrams, wake threads and sync only after it had let go of the control plane. The plane was then held for 60 µs in place of 105. Stages took 12.2 ms against 12.0 and 13.8, which that machine cannot tell apart,
and a lone tiny one 3% longer.

## What was kept

A worker used to watch the socket alone. A standby woke every 0.4 or 1 ms to see that it was well, and on a busy sender each pass of control woke a relief, which cost as much as the pass.
On a busy receiver, a worker that had just synced a vote in memory rang the receivers, which then rang the worker.

Now all that can wake a worker is in its `epoll`, with `EPOLLEXCLUSIVE`. The kernel gives an event to the first that is waiting, so one that is busy or has no core is passed over at no cost.
A second worker listens only at ordinary priority with much to move, since it takes a quarter more of the workers' CPU. These are two builds without LTO, in turn on the Xeon:

| | Before | After |
|---|---|---|
| `volleys`, ms | 13.0, 13.0 | 13.0, and 14.3 with 3% steal |
| Seed 3, **which is worse** | 15.7, 14.5, 14.0 | 27.7 with 2% steal, 14.8, 14.4, for 3 to 4% more CPU |
| `busy-plain` | 90, 86 | 80, 82 |
| Seed 2 | 107, 120, 157 | 87, 89, 100 |
| `busy`, with real-time priority | 32.8 | 32.2 |
| Its workers' CPU-seconds, and their wake-ups | 2.7; 51,000 | 2.1; 30,000 |
| `stolen`, with every byte checked | 39.9, 44.8, 38.9 | 43.4, 40.5, 41.4 |
| Four hosts at 1 Gbps, with every byte checked | 61.7, 61.6 | 61.3, 61.1 |
| A lone tiny stage until it is read, and its CPU | 2.49; 7.5 | 2.48; 7.5 |

That build had a flaw that no run showed. The kernel keeps a timer on the core that set it, so a hypervisor that takes the first worker's core would take the standby's alarm too. `stolen` only imitates that, and leaves timers alone.
So while there is much to move, the second worker also wakes by a timer of its own, every 1 or 2 ms. In `fast` the workers then wake 31,000 times and take 2.7 CPU-seconds, against 28,000 and 2.5 without it, and 50,000 and 3.0 before.

A fault script found a worse one, in about one run of eight. A standby that the alarm had woken could hang in a source before it set the next alarm. The third worker then slept for good, and the host went silent.
Each turn now sets an alarm that has gone off again, before it touches a source.

## What is left

1. Fewer passes and fewer hops for a short stage. First bytes without a grant would save up to 1 ms of it here, and reports straight to the keepers about as much.
2. A build that lays the control plane's code out by a profile. [cost-of-a-stage.md](cost-of-a-stage.md#how-the-program-is-built) shows how much the layout matters.
3. Queues that the test bed hides, since its hosts queue each port apart and its links pass 0.5 ms at once. The simulator has neither. With syncs and round trips of 50 µs, its smallest stages take 0.5 ms alone and 2.5 beside the giants.
   With round trips of 400 µs, more first demand took 0.25 ms off the middle stages and gave it to the giants, and more window for short coflows changed nothing.
4. The same runs on separate machines. Here a datagram wakes its receiver on the core of its sender, which no real network does.
