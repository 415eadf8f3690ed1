# Short stages

**Kept: one write for admission and verdict, no standby for little work, and shares and offers sent first. Not built: bytes without a grant.**

A stage of a few flows and 1 kB to 1 MB, on idle links of 1 Gbps, took three times as long as under TCP, and a stage on idle links was no quicker.

## The least that the promises need

P1 needs the bytes synced before they count. P2 and P5 need the verdict synced at a quorum of keepers before anyone hears of it. So: the share, the data,
a sync, a report straight to the keepers, a sync, their votes. That is four hops and two syncs in a row. Promises must be synced too, but go beside the data.
TCP's side of the comparison has one hop and one sync, and no client.

Tagflow takes seven: share, offer, grant, data, report, write, vote.

## Where the time goes

A trace of every message, system call and wake-up in eight daemons on 8 virtual Zen 5 cores, with memory for disks. These are mean microseconds from the start of the handler to
the *last* event of each kind, over about 190 stages under 20 kB that overlapped no other.

| | Control has it | Share | Source open | Offer | Grant | Data | Synced | Report | Write | Quorum | Handler |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `95ee99f` | 225 | 883 | 1,046 | 1,376 | 1,529 | 1,762 | 1,970 | 2,199 | 2,546 | 2,610 | 2,729 |

No timer or batching delay is on that path, and the syncs run on the thread that asks for them. The time is wake-ups and cold caches. Each send costs its
sender 30 to 50 µs, because it wakes a core, and the peer runs 60 to 100 µs later. The profile is flat: the top function outside the kernel's scheduler has 2%. So what helps is fewer events.

In that run the outside harness saw 4.3 ms for its smallest stages. The other 1.6 ms are its Python client and the socket, and alone are more than TCP's whole 1.1 ms.

A stage took 109 wake-ups of workers, 23 of them the standby's naps, and 48 control datagrams. With the changes below it takes 62, 1 and 38.
The second trace had 9% of its time stolen and took 3.1 ms, so only its counts compare.

## What was changed

- **One write.** The admission's write waits up to 20 ms if its client waits for the verdict. We first meant to prolong the draft, but a member's fault would then have become a refusal where it
  had been a verdict. Holding back only the sending is, to the keepers, a slow message, and needs no new rule of the register. On a real disk it also spares the verdict a wait behind the admission's sync.
  The cost is that a steward which dies in those 20 ms leaves no record, and its client submits again.
- **No standby for little work.** Any timer used to call one, and a flow leaves a timer for 250 ms. The standby napped, woke, watched, and was then woken by each datagram too.
  It is now called while a link has over two quanta left. A rule by time would have left a new bulk flow with no one while control ran a long pass.
- **Shares before votes, and offers before reports.** Keepers that are no members used to be told first. This was not measured apart.

## Not built

| Idea | Would save | Why not yet |
|---|---|---|
| First bytes without a grant | About 250 µs, a tenth | Data names the receiver's handle, which the grant brings. On a fast link data and offers take different sockets and threads, a tenth of offers come before their share, and undeclared flows wait for room. So it needs a buffer for unnamed data, or each miss costs a timeout |
| Reports straight to the keepers | One hop, about 150 µs | Each keeper would have to compare the tallies |
| Control on the API's thread | One wake-up, 50 to 110 µs | A long pass would hold up every call |

## Why an idle link is no quicker

It is not pacing or a slow start. In the simulator, with a round trip of 20 µs, a stage that overlaps no other ends 0.6 ms after its bottleneck alone would, syncs and headers included. With 600 µs
it is 2.5 ms, so the cost is 3.3 round trips, which is the seven hops. A real hop with its wake-up takes 150 to 250 µs.

Against that stands what order gains at 10% load. The mean is 17.9 ms under ideal fair sharing and 16.2 under Sincronia, and the simulator takes 17.7 even with the short round trip. The test bed's token
buckets also pass the first 128 KiB at once, which is 1 ms that a sender with no pacing has in full.

## Results

The outside harness. A gain is cubic's mean over Tagflow's.

| Machine | Case | Gains | Tagflow, ms | 0.2.0, ms |
|---|---|---|---|---|
| 32 calm Zen 3 cores, `0d2d974` | `idle`, seed 801 | 1.14 | 17.1 | |
| | `tiny`, 801 and 802 | 0.40, 0.36 | 2.6, 2.8 | |
| | `fast-light`, 802 | 1.34 | 15.3 | |
| 8 shared Zen 5 cores, `07d221d` | `idle`, 811 to 813 | 1.03, 1.11, 1.00 | 17.6, 14.8, 16.2 | 18.9, 15.4, 18.3 |
| | `tiny`, the same | 0.22, 0.29, 0.30 | 6.8, 4.2, 3.3 | 3.4, 40, 2.6 |

On the shared machines up to a third of the cores' time was stolen, and `tiny` follows that more than anything else. Six more rounds in turn gave medians of 5.4 ms and 81 CPU-s/GB at `07d221d`,
4.0 and 64 at `0d2d974`, and 6.4 and 94 for 0.2.0. `idle` cost 17 to 30% more CPU than under 0.2.0 in the runs above, and 3% less to 19% more at `0d2d974`.
