# No idle link beside a million flows

**Kept: every step under the latch is bounded, credit is indexed, and a sender offers one receiver 256 of a coflow's flows at a time, in the order that they came. A latch's holder waits for no other thread, and borrows its waiter's priority.**

The aim: while a list of 40,000 flows or a shuffle of a million is admitted, run and released, no link with work idles for over 2 ms on a
calm machine. [workers.md](workers.md#beside-very-many-flows) ended with gaps of 250 ms, and a shuffle that had not finished after two minutes on 8 cores.

## Measuring it

    tagflow bench --only many-flows --mtu 9000

Daemons count each hold of the latch, and each gap between flow bytes on a link that has more to move. A gap at a sender says nothing while its receiver is busy,
so the benchmark gives the receiver and one sender bulk stages of a lower priority, with a sixth host that has nothing else to do. Two controls show what is not ours: the bulk alone, and a
real-time thread on every core that notes how late it wakes. On shared virtual machines of 8 cores that thread was 2 to 15 ms late in nearly every phase, so
those showed only causes, and a trace of every hold, which was not kept, told them apart.

The gaps count only while the transport has flows. Control is one thread, and taking on a million flows keeps it busy for 0.5 to 1.7 s. A stage that is submitted
to that host meanwhile waits, and its bytes are not yet work that the link has.

## Causes, in the order found

| Cause | Seen as | Cure |
|---|---|---|
| Outstanding credit was one list | The shuffle never ended | Indexes by flow, by time and by sender. It then took 22 s |
| Closing, restoring or forgetting flows, taking events, releasing held flows, and the sweep for stale offers each did all their flows at once | By reading; the sweep took 14 ms | Steps of 64 or 256 |
| A sender offered all its flows | Up to 31 ms on the uplink, for as long as the offers took | Lines |
| `malloc_trim` ran once control was calm, though bulk was moving | One hold of 0.8 or 1.7 s in a run | It waits until no byte has moved for a second |
| One of a table's 256 parts grew | About 230 holds of 2 to 5 ms at the receiver | A tree beyond the first 896 entries |
| Control took the latch again at once, 3,900 times | About 230 gaps of up to 10 ms at a sender | Waiters go first |
| The store's snapshot held every record, and bytes that awaited one | Gaps of 110 to 250 ms, with credit held for the disk | [Snapshots beside commits](store-threads.md) |

The release's 250 ms, which had been put down to the store freeing the coflow, was that last one.

### The time index

A credit lapses at its flow's last word plus the greater of the common timeout and its own path's. The common one moves with every sample, so no fixed order
of deadlines exists. Flows are ordered by their last word. When the first one proves to have a more patient path, it is put off by the difference. That costs
one early timer for such a flow, and nothing for the rest. A heap with stale entries would have been cheaper for each datagram, but would fire once for every finished flow.

### Stopping an exchange anywhere

The port used to stop only among outgoing flows, because a coflow that hears an offer before its stored flows are restored fetches them again. And where a discard had to
precede new bytes, all commands and the store's queueing shared one hold. Both needs are one: *no offers for this coflow just now*. Early offers were already kept for coflows that
are not yet open, so a coflow in the midst of its commands counts as not open. The store is no longer called under the latch for discards or records.

### Lines

We had assumed that `offer_below` keeps a long backlog parked. It counts only credit and unanswered offers, so every `Queued` made room for another offer. Each sender
offered 250,000 flows in about 4 s, the receiver held a million in its queue, and the bulk flow, which ranks lower, could not be offered again until all of them had been.

Setting flows aside once a receiver has queued enough, as the reserve does for a silent peer, would still have walked through all of them ahead of the bulk flow. So they
never enter the link's queue. A flow gives up its position when its last byte leaves, not when it is saved, or the disk's latency would bound the rate of flows.
`fair` is exempt, since there each flow is owed its own share. Only 256 was tried.

## Results of the first pass

**The aim is missed: narrowly for the list and the releases, and by more for the shuffle.** Three runs at `0d2d974`, the second with a trace, on a Zen 3 machine of 32 virtual cores that ran nothing else. Links were 8, 8
and 2 Gbps. Each figure is the bound of the longest gap's class in ms, on the worse of the two links, and in brackets the count over 2 ms on both.

| Phase | Gaps | The probe's longest pause, ms |
|---|---|---|
| The bulk alone, 5 s | 2 (0), 2 (0), 1.5 (0) | 8.9, 2.6, 1.3 |
| The list, 1.3 to 3.1 s | 4 (1), 3 (1), 3 (2) | 8.4, 0.9, 3.9 |
| Its release | 8 (1), 1.5 (0), 1 (0) | 6.9, 1.2, 0.9 |
| The shuffle, 19 to 22 s | 64 (440), 4 (41), 8 (10) | 16, 10, 3.7 |
| Its release | 3 (1), 3 (1), 2 (0) | 1.4, 1.9, 2.0 |

The first run was also that machine's first use of its memory.

## What remained then

- The receiver of the shuffle holds the latch for 1 to 3 ms, more often as it goes on. On a crowded machine 95% of the holds over 1 ms were CPU with no page fault,
  most of it in taking datagrams, and searches of the large trees led the profile. Limiting a turn to 50 offers and 128 of the disk's events took their number only from 1,950 to 1,550, so
  it is the cost of each flow and not the size of a batch. The limit on events was kept, since nothing else bounds those. Next would be to take the table of saved flows, which is the only one
  that reaches a million, out of the transport or make it dense.
- A few holds in a run block for 5 to 30 ms, probably on an allocator's arena that a preempted thread has.
- An uplink that has offered tiny flows to a late receiver waits for the answers before it offers lower flows, so that receiver's lateness shows at its senders too.
- A stage that arrives during `malloc_trim`, in the second after a large coflow's garbage was left, waits for it.
- Control's own passes grow with a manifest, as above.
- With 50,000 live coflows, `tagflow bench --only live-ids` held 233 to 250 MiB in four runs on 8 cores. But it peaked at 251 and 257 at `0d2d974`, and at 268 and 270 from `07d221d` on. [control-links-and-members.md](control-links-and-members.md) has the likely cause, a snapshot, and what was cut.

## The second pass

All of this is from one Zen 5 virtual machine of 32 cores. Each run had 8 to 16 of them to itself, while the others were busy. It was never calm: some core of a run
was away for 2 to 46% of a phase, and the bulk flow alone had gaps of 3 to 64 ms. Cache misses were dear there too, at 2.5 µs for a search of a large tree.

### Whose gap it is

The probe's longest pause said little about any one gap. Daemons now log each stall of over 2 ms with its time, the probe keeps every wake-up that is 0.25 ms late, and a gap's *own* part
is what is left of it when no core was away. That favours us in two ways: the core that was away may have had none of our threads, and a pause may be the price of memory that we touched first.
So the raw figures and the paused share are reported beside it. It also errs against us, since a pause is seen only from the probe's next wake-up, and a link takes a round trip to start again.

Causes were found from profiles cut to the logged gaps, and from a dump of the transport's state within each, which was not kept.

| Cause | Seen as | Cure |
|---|---|---|
| Flows of one size went in a shuffled order, so four tables of a million were searched at random | 13% of the receiver's CPU and 24% of a sender's | A line keeps the order of arrival among flows of as many whole quanta (`09992e9`). The shuffle exists to spread peers, and a line has one |
| Taking on the flows, and checking their declared sizes, walked the table with a stride of 1,000. Freeing a tree took a call for each node | Control passes of 2.7, 2.0 and 0.7 s | Pages of 64 neighbouring keys, walked in order (`fb36485`, `89e6f48`) |
| The pace let one tiny grant go every 16 µs, each with its message and wake-ups | Sending messages took 11% of the receiver's CPU, and switching threads 12% | Short flows share a quantum (`7faee08`) |
| The first touch of a huge page took 2 ms, about 8 times a second, and every thread that filled that batch waited | A full window, with its data in the socket | Only the store's threads touch a new one (`4870f2f`) |
| A waiter for the latch napped for 400 µs, and lost it to each newcomer; holds took 32 datagrams of offers and 128 of the disk's events; a receiver wrote and indexed 100 flows itself | Gaps of 2 to 3 ms with no single long hold | Below (`66484d8`) |
| Lower priorities stopped for 6 ms as any higher one began | A gap of 5 to 6 ms at the list's start | None stop for a coflow of over 400 quanta ([tenants.md](tenants.md)) |
| The benchmark's two bulk stages both ended before the next began | Gaps of 7 to 56 ms at a sender that had only a busy receiver | It keeps three |

The first three were measured together, on 8 cores under a profiler. The shuffle went from 66 to 24 s, its own long gaps from 1,795 to 203, and the receiver's peak from 541 to 422 MiB.
The simulated means of rack seeds 1, 2, 61 and 62 and of crowd moved by under 0.2%, and one p99 rose by 4%. A seeded workload behind racks' links fell from 32.0 to 30.0 ms with shared grants.

The fifth, in single runs of 300,000 flows on 8 cores:

| | Own long gaps on the downlink | The longest, ms |
|---|---|---|
| Before | 74, 35 | 2.8, 2.6 |
| Naps of 60 µs, with real-time priority | 6 | 2.3 |
| 8 datagrams of messages and 32 of the disk's events to a hold | 12 | 3.0 |
| A quick write has at most 8 pieces | 17 | 3.2 |
| Every turn lets waiters go first | 117 | 2.9 |
| **The first three** | 0, 1, 1 | 2.0, 2.4, 2.0 |
| All four | 2 | 7.0 |

### A late answer

A test stops the receiver for 30 ms twice a second, and lets a flow of a million cost its sender four times the CPU of a flow of 2,000. It failed once on a crowded machine, at 36 and 157 µs.
Six runs on four cores of its own gave 29 and 47, 32 and 51, 32 and 50, 31 and 46, 31 and 48, and 30 and 47. So the cost did grow, but lateness had no part in it: timeouts and the reserve took 0.4% of the sender's
CPU. It was the tree searches above, which a crowded cache makes dearer still. They now take 3%, and six runs gave 23 and 28, 25 and 28, 24 and 27, 25 and 27, 20 and 25, and 20 and 27.

### Results

**The raw gaps still pass 2 ms, as the bulk flow's alone do. The own parts miss the aim in four gaps, and the bulk flow alone in one.** Three runs at `29ec3b8`, on 16 cores with links of 4 Gbps. Figures are ms on the worse link,
and in brackets the count over 2 ms on both. A dash is no gap over 2 ms.

| Phase | Raw, by class | Own part | Longest pause |
|---|---|---|---|
| The bulk alone, 5 s | 3 (1), 4 (14), 8 (1) | -, -, 4.1 (1) | 3.9, 8.9, 4.5 |
| The list, 1.8 s | 1.5 (0), 8 (8), 3 (2) | -, 4.5 (2), - | 2.3, 4.7, 3.2 |
| Its release | 1.5 (0), 1.5 (0), 3 (1) | -, -, - | 3.6, 3.2, 4.5 |
| The shuffle, 20 to 21 s | 16 (14), 4 (18), 3 (3) | 2.2 (1), -, - | 13, 5.7, 4.8 |
| Its release | 3 (4), 3 (2), 2 (0) | -, 2.0 (1), - | 5.4, 7.1, 5.6 |

Some core was away for 4 to 22% of each phase. On 8 cores at `66484d8`, where the six daemons and their client crowd each other, the own parts were 4.5 (3), 3.4 (3) and 2.1 (2) for the list, and 4.9 (4), 4.1 (8) and 4.2 (8)
for the shuffle. Raw gaps there reached the class of 64 ms, beside pauses of up to 188.

### What remained then

- Taking on a million flows keeps control busy for 0.22 to 0.27 s, and for up to 0.65 s on 8 cores. The list's manifest takes 0.13 s. Other stages' admissions and verdicts wait meanwhile. A member that kept only
  its runs and its saved flows would have nothing to fill.
- The gaps on 8 cores were not traced. Real-time threads of one priority do not preempt each other, so a standby may wake behind another daemon's pass of control.
- On links up to 1.5 Gbps the standby waits for eight bursts, so a long pass of control can idle a link of 1 Gbps for 4 ms ([slow-links.md](slow-links.md)). The benchmark was not run at that rate.
- A tiny flow counts for a sixteenth of a burst, so the shuffle leaves three quarters of the downlink unused, and the bulk flow gets none of that.

## The third pass

The same kind of machine, with 12 to 16 cores for each run. This time `perf` recorded every switch and wake-up, and a sample of each core every 250 µs, and every logged gap was read against that.

### The probe made most of the gaps

Its threads woke 24,000 times a second above the daemons' priority. Each time that one displaced a latch's holder, the kernel moved the holder to an idle virtual core, which could take 2 to 4 ms to wake. It also took our own long calls in the kernel
for the machine's pauses. The probe is now a timer's interrupt on each core, whose times the kernel notes (`054f786`). That displaces nothing, and no lock or thread of ours can delay it, so it excuses less.

| One traced run each, on 12 cores | Gaps over 2 ms, in all phases | Some core away, of the shuffle |
|---|---|---|
| Threads, at `84afe14` | 327, 58 | 14%, 7% |
| Interrupts, at `054f786` | 4 | 2% |

The machine's other load differed between these runs, and the daemons by `052ffe4`, `02835b4` and the cipher.

### Causes

| Cause | Seen as | Cure |
|---|---|---|
| A thread of ordinary priority, serving a read or running control beyond its ration, lost its core with a latch | A hold of 3 ms. Once two readers got no core for over 0.5 s, while the store started 260 real-time threads that napped at a latch, which we take one of the readers to have held | A real-time waiter lends its priority (`f50eda4`) |
| A reader first touched a huge page within `read`, which holds the lock on all of the process's maps | Every thread that mapped or touched memory stood for 8 to 9 ms | The page is touched when it is mapped, after a small one (`052ffe4`, `19e471e`) |
| Up to 1,024 offers that came before their coflow were taken at once | A hold of 2.5 ms as the shuffle began | 256 at a time (`2d93178`) |
| The search for holes walked every thinned segment under the ledger's latch | 5.7 ms, and a gap of 4.6 once credit waited for the disk | It takes no further segment after 2,048 runs (`19e471e`) |
| The holder freed a block of another thread's heap, and slept on that heap's lock | Holds of 2.5, 3.2 and 4.6 ms, about one in each shuffle | Below (`8938774`) |

**Lending.** The latch's word is now the kernel's futex with priority inheritance. Only one waiter uses it, only a real-time one, and only for an ordinary holder. If all waiters did, the latch would pass from sleeper to sleeper, which
[workers.md](workers.md#the-latch) rejects. Keeping ordinary threads away from each latch would have taken a rule for each of five, and the next one added would have lacked it.

**The heaps.** In those three holds the heap's lock was with a store thread that copied a growing buffer, with a reader that had lost its core, and with a thread that let go at once, but the woken holder then waited 4 ms for a core.

| | Own gaps over 2 ms in the shuffle | The longest, ms | The shuffle, s | Peak with 50,000 coflows, MiB | Idle, MiB |
|---|---|---|---|---|---|
| glibc, at `19e471e` | 2, 2 | 2.6, 4.9 | 18.8, 18.2 | 239 | 19 |
| mimalloc 3.7, without huge pages (not kept) | 6, 6 | 10.9, 12.5 | 15.9, 14.8 | 251 | 28 |
| **glibc, with frees put off until the latch is free, and blocks of 1 MiB mapped apart** | 0, 0, 0 | | 18.4, 18.4, 18.5 | | |

We expected mimalloc to win, since it frees without a lock. But its owner collects other threads' frees, and returns pages to the system, within some later allocation, and that took up to 18 ms under the latch.
It does show that glibc costs a tiny flow a sixth of its time. The last row had 14 cores for 12, and none that took the disk's interrupts, which had stretched some holds to 2 ms. Its two changes were not measured apart.

### Results

**No gap of the daemons' own passed 2 ms.** Three traced runs of `8938774` before its last rebase, on 14 cores with links of 3.5 Gbps. One had no gap over 2 ms at all. The others had seven, counting both links, in four moments:

| Gap, ms | In it |
|---|---|
| 10.6, and 3.6 and 6.9 on the other link | The probe's longest pause, 10.4 ms. Four woken threads waited 9.5 ms for cores, three of which were idle |
| 2.6, and 2.5 on the other link | At least five cores took no interrupt for 2.5 ms |
| 2.7 | The core of the latch's holder took none for 2.1 ms |
| 2.1 | A hold of 2.0 ms, which began as its core came back from a pause |

Three more runs at `271920e`, with no trace, are in [the earlier figures](earlier-figures.md#gaps-beside-many-flows). They had 81, 5 and 1 gaps over 2 ms, and some core was away for 23, 8 and 3% of their shuffles.
**One gap's own part was 2.12 ms**, and the other 86 were within 2. The first run says little, since so many pauses would excuse almost anything.

### What remains

- A worker that yields after a long turn can wait behind its own daemon's pass of control, while the third rests. That cost 4.9 ms once, at `19e471e`, as four senders took on the shuffle on 12 cores.
- One segment's search for holes is still one step, and an allocation under the latch still takes its own heap's lock.
- The last three points of the second pass's list, and control's long passes, stand as they were.
