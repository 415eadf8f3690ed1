# No idle link beside a million flows

**Kept: every step under the latch is bounded, credit is indexed, and a sender offers one receiver 256 of a coflow's flows at a time.**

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

## Results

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

## What remains

- The receiver of the shuffle holds the latch for 1 to 3 ms, more often as it goes on. On a crowded machine 95% of the holds over 1 ms were CPU with no page fault,
  most of it in taking datagrams, and searches of the large trees led the profile. Limiting a turn to 50 offers and 128 of the disk's events took their number only from 1,950 to 1,550, so
  it is the cost of each flow and not the size of a batch. The limit on events was kept, since nothing else bounds those. Next would be to take the table of saved flows, which is the only one
  that reaches a million, out of the transport or make it dense.
- A few holds in a run block for 5 to 30 ms, probably on an allocator's arena that a preempted thread has.
- An uplink that has offered tiny flows to a late receiver waits for the answers before it offers lower flows, so that receiver's lateness shows at its senders too.
- A stage that arrives during `malloc_trim`, in the second after a large coflow's garbage was left, waits for it.
- Control's own passes grow with a manifest, as above.
- With 50,000 live coflows, `tagflow bench --only live-ids` held 233 to 250 MiB in four runs on 8 cores. But it peaked at 251 and 257 at `0d2d974`, and at 268 and 270 from `07d221d` on. [control-links-and-members.md](control-links-and-members.md) has the likely cause, a snapshot, and what was cut.
