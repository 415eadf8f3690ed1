# Receiving on a fast link that is short of CPU

**Kept: receivers that take bytes without the transport's latch, write to memory from the buffer that they received into, stay few, and offer their cores after each batch.**
Short coflows have sockets of their own. This follows [senders-and-receivers.md](senders-and-receivers.md).

Unless they say otherwise, figures are single runs on tuning seeds, on 32 virtual Zen 3 cores under Linux 6.18, which all the hosts share. `hundred` ran for 2 s and `fast` for 3.
Bytes were not read back in them. Each table is one machine. Like runs of `hundred` differ by up to a tenth, and those of `fast` by 3%.

## The problem

At 100 Gbps (`hundred`), stages took 1.4 times as long as under `pooled`, for 1.8 times its CPU. At 25 Gbps (`fast`), the CPU had risen by a seventh since 0.4.0, and the smallest stages by a quarter.

The machine is short of CPU: at 2.6 CPU-s/GB, a full link takes all 32 cores. Worse, each thread slows the others, probably through shared cores and caches. So a backlog called more threads, which made each byte dearer.
The first try had 24 receivers, and took 2.6 CPU-s/GB. With 13 receivers and 8 senders it took 2.04, and its giants were a fifth faster.

| CPU-s/GB in `hundred`, by sampling | First try | With no copies, 12 receivers and 8 senders | `pooled` |
|---|---|---|---|
| Reading the source and giving it to the kernel | 0.46 | 0.44 | 0.14 |
| Sealing, and the senders' other code | 0.12 | 0.12 | |
| The virtual network | 0.23 | 0.20 | 0.52 |
| Taking it from the kernel | 0.21 | 0.16 | 0.19 |
| Opening, CRC and digest | 0.17 | 0.17 | |
| Copies in the daemon | 0.14 | under 0.01 | |
| The receivers' and the store's other code | 0.22 | 0.17 | 0.01 |
| Writing to tmpfs | 0.61 | 0.53 | about 0.56 |
| Workers, sleeping and the rest | 0.20 | 0.13 | 0.04 |
| **All** | 2.36 | 1.93 | 1.46 |

What is left of the difference is the price of encryption and checksums. `pooled` sends pages by reference, where a sealed byte is copied twice.

## The design

**Inlets.** On a crowded Emerald Rapids machine, the receiver's threads waited 15 s for the transport's latch in a run of 2 s, although it was held for only 1.3 s. A holder had lost its core, and all queued behind it.
A receiver needs only one thing of the transport: which bytes are new. That is now a flow's *inlet*, under a latch that is held for a lookup. Whoever next holds the transport counts the arrivals.
Receivers only try the transport's latch while data is coming, so a lost holder stops nothing until the credit runs out.

| Way to part the latch | Why not, or why |
|---|---|
| One for each side | The sides share each coflow's progress and rank, and in `hundred` each host has only one side |
| One for each peer | The window, the pace and the order span all peers, and most bytes come from one or two |
| Close all inlets whenever control gives commands | It rests on the driver to know which calls matter, and stops every receiver for each stage |
| **Bytes apart from decisions.** The transport shuts one flow's inlet before it changes that flow | Chosen. Senders already had their queue, so no byte now needs the latch, and there is still one order |

The test lets another thread take bytes at each of the transport's uses of the inlets, while flows are barred, forgotten and offered again. Each of four mutations fails it. It does not cover salvaging.

**No copy on the way to memory.** A datagram lands 9 KiB past the plaintext, and is decrypted straight to its place. The buffer is one of the store's, and on tmpfs it becomes a frame that the same thread writes.
A device gains only the first of these: it needs longer writes than a batch, and may hang. A first version copied the batch into a warm buffer of the thread's own, and gained nothing in `hundred` (2.68 CPU-s/GB with and without).

**Looks in turn.** A receiver that has done its batch books the next free look, 400 kB of the link after the last. Sockets are read in the order in which they were last read.
Staying with a socket until it was empty seemed fair. But a thread empties one no faster than it fills, so 13 threads left three of 16 sockets unread, and a medium stage's last bytes waited 7 ms.

**Offering the core.** The kernel often wakes a thread on a busy core, where it waits up to 4 ms for the tick. If bulk threads yield after each load, it waits 0.3 ms.
Earlier work had left that out, since beside spinners it made stages 15 times slower. The offers now pause for 0.4 s once more than about one in 13 loses the core for 2.5 ms.

## What each change gains alone

| `hundred`, seed 1, with 12 receivers and 8 senders. `pooled` took 17.9 ms | Mean, ms | Smallest quarter | CPU-s/GB |
|---|---|---|---|
| All but the offers of cores, twice | 19.5, 19.5 | 8.3, 8.0 | 1.99, 1.97 |
| Without inlets | 22.0 | 10.8 | 2.59 |
| The store's threads write | 23.6 | 11.2 | 2.57 |
| Without sockets for short coflows | 19.3 | 8.7 | 1.97 |
| Bursts are read as they come, and not 0.25 ms later | 19.2 | 8.2 | 2.01 |
| A window of 5 quanta for 8 | 19.0 | 8.2 | 1.95 |

| `hundred`, with 14 of each, and other work on small flows | Seed 1 | Smallest quarter | Seed 2 | CPU-s/GB |
|---|---|---|---|---|
| `pooled` | 17.3 | 3.8 | 29.0 | 1.53 |
| Before (`ae6609c8`) | 22.9 | 10.6 | | 2.63 |
| **With the offers of cores** | 15.8 | 6.2 | 20.0 | 2.12 |
| Without them | | | 26.6 | 2.06 |
| **A receiver also writes small batches** (kept for those that end a flow) | 14.5 | 5.3 | | 2.02 |
| 17 receivers | 16.2 | 6.6 | 22.2 | 2.24 |
| Without sockets for short coflows | 15.3 | 6.3 | | 1.99 |

We had expected most from the sockets for short coflows, and they show no gain here, because the receivers now keep up. They matter under a lasting backlog.
At 28 Gbps on five Emerald Rapids cores, four times in turn and with every byte checked, the smallest quarter took 11.1 to 12.8 ms with them and 12.4 to 15.8 without. Before all these changes it took 25.6.
The sender marks the bursts. That needs no word from the receiver, since each set of sockets can hold the whole window.

| `fast`, seed 1. The ideal takes 26.8 ms | Mean, ms | Smallest quarter | CPU-s/GB |
|---|---|---|---|
| `pooled` | 48.8 | 8.5 | 2.15 |
| One socket, twice | 35.3, 34.3 | 6.8, 6.5 | 2.49, 2.40 |
| The store's threads write | 35.2 | 7.0 | 2.68 |
| **Four sockets.** One had held the window to 4 MB of its 6 | 32.8 | 5.6 | 2.41 |
| One socket, and bursts of 440 kB for 250 | 34.1 | 6.2 | 2.22 |
| On another machine, before (`ae6609c8`) | 35.7 | 7.2 | 2.78 |
| **After** | 32.8 | 5.4 | 2.38 |

That takes back more than the rise since 0.4.0, whose cause we did not find. On Emerald Rapids the two releases took the same CPU (2.00 and 2.02), so its profile showed none.

| `fast` beside 32 spinners, with no raised priority. `pooled` took 66.8 ms | Mean, ms |
|---|---|
| Before | 65.4, 67.5 |
| After, with 8 receivers | 66.5, 67.5 |
| No offers of cores | 70.8 |
| The store's threads write while the offers pause. It takes 7% more CPU | 62.4, 64.4 |
| **16 receivers** (kept as 15, and only while the offers pause) | 62.7, 63.1 |

## What failed

- **Bursts of 440 kB at 25 Gbps** (`e6d2f7e3`, removed in `620f4974`) saved a tenth of the CPU, but slowed simulated stages in oversubscribed racks. Waking senders half as often, or reading twice as much at once, saved only 1 to 2%.
- **Waiting 9 ms for overtaken bytes at first** (`19d14103`, removed in `1e3827d3`). A loss limit was in force for most of many runs, and we blamed late senders. It was in force with the wait too, and stages were no faster. Full sockets do drop a few datagrams.
- **Shorter slices for workers, and `SCHED_BATCH` or even `SCHED_IDLE` for bulk,** gave 21.6 to 23.9 ms, against 23.7.
- **One more sender only each 0.3 ms** gave 18.2 ms, against 18.6 and 20.8.
- **The cipher crate's own way to decrypt to another place** wipes its state for each datagram, which took over half as long as decrypting. So the daemon calls the C function under it.

## Other cases

These are shortened runs on a shared Emerald Rapids machine, in turn, with all the other changes since `ae6609c8`. They are too noisy to show a change of 5%.

| Mean, ms | Before | After |
|---|---|---|
| `stolen` | 51.9, 41.9 | 40.1, 40.6 |
| `fast-1500` | 34.2, 38.4 | 34.1, 33.9 |
| `slow-disk` | 58.2, 58.9, 58.2, 59.1 | 60.3, 63.5, 58.5, 58.4 |
| `beside`, on two seeds | 263, 289; 186, 184, 203, 219, 248 | 289, 265; 209, 277, 180, 231, 251 |
| `racks` | 102, 112, 120 | 211, 99, 115 |
| `gray-link` | 656, 717 | 732, 676 |

Another benchmark shared the cores during the first pairs of `racks` and `gray-link`.

## Two hosts, with a device that keeps nothing

| | Gbps | Sender, CPU-s/GB | Receiver |
|---|---|---|---|
| Large flows at 25 Gbps | 24.6 | 0.62 | 0.58 |
| The best that TLS could do, on another such machine. There Tagflow took 1.26 in all | 25.0 | 0.72 | 0.63 |
| Flows of 64 KiB | 24.6 | 0.85 | 0.84 |
| MTU 1500 with no offloads | 19.6 | 2.44 | 2.78 |
| 100 Gbps one way | 98.2 | 0.74 | 0.74 |
| Each way at once. The second run was being sampled | 69.9, 61.3 | 0.94, 1.03 at each host | |
| Each way at once on 32 Emerald Rapids cores, beside other load, twice | 86.6, 90.4 | 0.63 to 0.71 at each host | |
| A bare pipeline with no protocol, one way | 200 | 0.62 | 0.50 |

## What is left

1. **Each way at once misses 80 Gbps on Zen 3, where the hardware would allow it.** The kernel's three copies take a third of the CPU there, and nearly twice what they take in `hundred`.
   We believe that a full window in the sockets pushes the bytes out of the caches. Half the window changed nothing on Emerald Rapids, and has not been tried on Zen 3.
2. **`fast` takes an eighth more CPU than `pooled`.** Longer bursts would nearly close that, if they could be had without a coarser quantum.
3. **The smallest stages of `hundred` still take 1.4 times as long as under TCP.** Before the offers of cores, the smaller half was open everywhere after 1.2 ms, offered after 2.3, sent after 3.7 and saved after 5.8.
   The call and the verdict took 2.9 more.
