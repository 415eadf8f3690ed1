# Shared cores, with no raised priority

**Kept: an ordinary thread sleeps at a latch until the holder lets go. Deeper credit, more threads and every hint to the scheduler were not kept.
Beside busy cores, Tagflow still gains only about 1.1 over TCP, where it gains 2.1 with real-time priority.**

The designs that lost are environment switches in `16999f37`, and `3e6b00f8` removes them. The switches that only the older workers had were not committed.

All figures are single runs of seed 1, cut to 2 or 2.5 s, with memory for disks and no bytes read back. The machines had 32 virtual cores of an AMD EPYC, and Linux 6.18.
Equal runs differ by about a tenth. One whole set of runs was thrown away, because its hypervisor took up to 77% of the time.

## The problem

Containers get no real-time priority. Without it `blocks` took four times as long, on a machine with nothing else to do.
Our guess was that credit, which covers 2 ms, runs out while a thread has lost its core. That guess was wrong.

## Where the time went

This is with workers that took turns by a tick, before [senders-and-receivers.md](senders-and-receivers.md).

| `blocks` | Mean, ms | Waiting for the transport's latch, thread-seconds | Holds over 0.5 ms |
|---|---|---|---|
| Ordinary priority, with its 18 threads | 252 | 55 | 1,210 |
| Real-time priority, with those threads | 85 | 25 | 84 |
| Ordinary, with 6 threads, longer turns and no sleep after each | 117 | 6.6 | 346 |
| **The same, and waiters sleep until the holder lets go** | **99** | 4.7 | 369 |
| The same with naps, and a waiter pulls the holder to its own core | 106 | 7.0 | 139 |
| The same with naps, and waiters spin while the holder runs | 156 | 5.3 | 470 |
| Real-time priority, with its 6 threads | 60 | 4.4 | 32 |

So most of the loss was ours: the daemon started three times as many threads when it had no priority, and they queued for one latch.

The rest is where the kernel wakes a thread. A real-time one goes to a free core. In a trace of `volleys`, ordinary ones were often woken on their last core,
behind another of the daemons' threads or in its place, while 8 to 14 cores were idle. Each such wait took 0.2 to 0.9 ms.

Beside 32 spinners, threads waited for a core 2 to 2.5 times as long as they ran. Waking behind a spinner cost 0.2 to 0.4 ms. Waking behind one of our own cost 0.5 to 1, and
being preempted by one 0.9 to 1.3. At most 1% of the bytes were sent twice, so false timeouts are not the cause.

| `busy-plain`, with the same workers | Mean, ms |
|---|---|
| As it was; with real-time priority | 66; 35 |
| Pulling the holder | 69 |
| Bursts of 750 kB, which take 2.6 CPU-s/GB for 2.9 | 70 |
| Those, and pulling | 63 |
| Those bursts, a window of 32 quanta, 6 more of demand, and 2 ms made up | 79 |
| That, with `SCHED_BATCH` and slices of 3 ms | 103 |

## With senders and receivers

Cubic took 73 ms in `busy-plain`, with a p99 of 676. The last columns say what a receiver with unfinished flows was waiting for, in percent of the time.

| `busy-plain` | Mean, ms | p99 | CPU-s/GB | No flow wants credit | Pace | Window | A path's limit |
|---|---|---|---|---|---|---|---|
| Real-time priority | 34 | 444 | 3.0 | 35 | 24 | 39 | 0 |
| **Ordinary** | **63** | 881 | 2.5 | 57 | 32 | 3 | 6 |
| 14 lanes for 6, and 12 writers | 70 | 881 | 2.6 | 53 | 27 | 1 | 16 |
| And twice the window, with 2 more quanta of demand | 77 | 950 | 2.8 | 50 | 32 | 0 | 17 |
| And no loss limits, twice the senders awake, and 1 ms of bursts queued | 104 | 743 | 3.2 | 46 | 48 | 0 | 2 |

**Each step that should have outlasted a lost core made stages slower.** From the second row to the last, the waits for latches grew from 6.5 to 30 thread-seconds,
half of them for the store's two, and dropped packets from 8 to 488. Our reading is that more runnable threads preempt more holders, and that deeper credit is spent in bursts that overflow the switch.

We then switched many changes at once, by an orthogonal plan. Each cell is the change in the mean that one switch made, in percent. `volleys` had 16 runs, at about 14 ms.
For `busy-plain` only the 12 runs without yielding count, which took 60 to 80 ms and leave the switches partly confounded. Under 5% is noise.

| Switch | `volleys` | `busy-plain` |
|---|---|---|
| Twice the window, with more demand | +3 | -6 |
| 3 more quanta of first demand | -1 | -3 |
| 1.5 ms made up, for 0.5 | | -1 |
| 1 ms of bursts queued ahead of the link | | +5 |
| Overtaken bytes may take 8 ms | 0 | -3 |
| Grants paced 3% under the link | 0 | |
| Bursts of 750 kB | | +4 |
| 14 lanes; 12 writers | | +5; +5 |
| Twice the senders awake | +1 | +1 |
| One socket for data, for four | -2 | |
| Standing in after 0.5 ms, for 1 | -3 | -3 |
| A waiter pulls a holder that is not running to its own core | -3 | -1 |
| A thread that has waited 0.3 ms for its core moves to another | 0, and p99 -33 | +7 |
| Slices of 2 ms for senders, receivers and the store | -1 | -2 |
| Slices of 1 ms for the API, for 0.1 | +2 | |
| `SCHED_BATCH` for senders, receivers and the store | **-9** | |
| `SCHED_BATCH` for the store | | **-9** |
| Yielding after each load | 0 | **68 to 1,042 ms** |

`SCHED_BATCH` keeps a waking thread from preempting another, and is the one hint that helped. It was not kept. For all threads it had cost 30% beside spinners, and a store on a real
disk would wait out a spinner's slice after every write. That case was not measured.

In the simulator, which has no late threads, a window of 5 quanta, slower grants, more first demand and earlier offers each moved `volleys` by under 3%.
Bursts of a whole quantum cost it 5%, so links of up to 25 Gbps keep theirs.

## A second try

This is after the [inlets](receiving.md), on a Xeon with Linux 7.3, with 32 spinners. Pooled TCP took 64 ms, real-time priority 31, and the ideal 27. Equal runs took 69, 70 and 80.

The daemons' threads ran for under a third of the time that they were runnable, however many they were. That is about the share of a thread that lands on a random core, beside a spinner and one or two of our own.
The kernel ticks every 4 ms, so a thread that fails to preempt can wait that long. The smallest stages took 15 ms, against 3.7 with real-time priority, and no step had over 3.
A busy uplink had credit and no worker to spend it for 130 to 220 ms of a run of 2 s. The window held a downlink for under 90 ms, and the disk's limit and the probes for none.

| Each alone, in one run | Mean, ms |
|---|---|
| **A message wakes whichever of three workers is free** ([prompt-workers.md](prompt-workers.md)) | **57** |
| The longest rested of eight, which has no debt to the scheduler, with slices of 0.1 ms | 71 |
| Slices of 0.1 ms for every thread | 93 |
| A sender with an empty queue takes bursts from the transport itself; and reads the grants too | 71; 81 |
| 20 receivers and 16 senders, twice as many of them awake | 70 |
| Those, with twice the window and 8 ms for overtaken bytes | 82 |
| Four quanta of first demand | 78 |
| The uplink's pace runs four times as far ahead, and makes up three times as much | 69 |
| The store's threads write, and not the receivers | 71 |

Before the inlets, calling the longest rested of 24 senders gained nothing (60 against 59), and nor did pinning each thread to a core (61).

**Scheduling groups.** With each spinner and each host in a session of its own, and so a group of equal weight, a host gets under one core however many threads it has. On Zen 3 stages then took 1.7 s, and 1.5 s under pooled TCP.
No design can mend that. A container needs a weight that gives it the cores.

## Small datagrams need the same sockets at any priority

At an MTU of 1500 with no offloads, ordinary priority was the faster, because it has a socket for each lane. So a link above 9 Gbps without jumbo frames is now sized that way at any priority.
These are two hosts on a veth pair at 25 Gbps, on Zen 3, saving to memory. The first three rows share one machine, which lost up to 11% of its time, and the last two another, with `lanes = 6`.

| Priority | Sockets | Datagrams in a call | Gbps | Receiver's CPU-s/GB |
|---|---|---|---|---|
| Real-time | 1 | 4 | 5.6, 6.2 | 12.4 |
| Real-time | 1 | Up to 32 | 5.4, 6.2 | 10.8 |
| Ordinary | 6 | Up to 32 | 12.9, 18.0 | 4.4 |
| Real-time | 6 | 4 | 14.3, 14.5, 15.8 | 5.6 |
| **Real-time** | **6** | **Up to 32** | **17.6, 18.5, 18.6** | 4.7 |

We take the cost of one socket to be its lock, but did not profile it. With offloads, `fast` at that MTU took 41 and 42 ms with six sockets, and 41 to 45 with one, for 3% more CPU.
The first run of each set is left out. Those took 79 and 156 ms, probably on cold memory.

## What is left

1. `SCHED_BATCH` for the threads that move bytes, only while the machine has idle cores.
2. Receivers that need none of the store's latches for a batch, and a transport that is not one latch.
3. Less CPU for each byte. At 2.5 CPU-s/GB four full links need 31 cores, and a fair scheduler gives them no such share beside 32 spinners. Cubic takes 1.2.
4. Linux 7 can let a lock's holder finish, through `rseq`. The kernels at hand were older or built without that.
