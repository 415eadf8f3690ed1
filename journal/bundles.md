# Small flows move in bundles

## The problem

A flow of 16 kB cost 35 µs at each end, against 12 for the same bytes in a long flow, and a flow of 1 kB booked 16 kB of the link.
So a million flows took 10 to 16 s, and wide stages of small blocks took 3 to 8 times as long as over pooled TCP connections.
Joining each mapper's flows by hand in the manifest was 12 times faster at 1 kB, which bounded what could be gained.

## Options

| Option | For | Against | |
|---|---|---|---|
| Store a bundle as one object, with a table inside it | One index entry and one member entry | Repair, reroutes, spares, readings and proofs all go flow by flow. Each would need a second form, and the disk a new layout | Not built |
| Let the manifest fix the bundles | The offer needs no list | A late or failing source holds up its neighbours, and a shuffle's lengths are known only at its senders | Not built |
| Send the list through the control plane | The transport does not change | One more hop through the busiest thread, before any byte moves | Not built |
| **Bundle on the wire only** | The store, the disk format and every rule about copies stay as they are | The index and the member still have an entry for each flow | Built |

The rule that keeps it small is that a bundle serves only the plain case. Anything about one flow takes that flow out first, at either
end, with the bytes that it has. A bundle has at most 64 flows because their digests must fit one datagram of 1,200 bytes. Sums for each
source would allow more, and would cut the 17 bytes that each flow adds to the acknowledgement.

Breaking up the whole bundle at the receiver would need a frame to tell the sender, and losing it would stall 64 flows for the 10 s
until an offer is repeated. So the receiver takes out only the one flow.

## What each change gained

These are single runs of six daemons on four shared cores, with the machine's load average between 50 and 250. Only the CPU times, in µs a flow at the
receiver and at the senders, are worth comparing, and they are about twice those of a quiet machine.

| | 40,000 × 16 kB, shuffle | 100,000 × 1 kB, listed | 1,000,000 × 1 kB, shuffle | Its grants |
|---|---|---|---|---|
| Before | 51, 56 | 42, 77 | 37, 35 | 1,000,260 |
| Bundles alone | 35, 23 | 24, 52 | 16, 6.5 | 16,685 |
| With the three changes below, and the engine's new threads | 37, 35 | 22, 32 | 13, 7.1 | 15,853 |

Of the three, only the second was timed apart.

- **Sources in batches.** A listed flow is a source. Each took a letter, a control event, a look at its mount through sysfs and two journal
  records. The syncer's share of a sender's CPU fell from a quarter to about 3%. Sources of one file are now reported together, since they
  can only hang together, and one event's notes share a record. ext4's counters are read through kept descriptors, which the kernel fails after an unmount.
- **Reducer by reducer.** Flows are stored as they come, and a reducer reads one of each mapper. Sending all mappers in turn would reopen
  a file and look at its index for every flow. So 16 go in turn, with their files kept open. It costs the sender a read and a check for each flow of 16 kB,
  where one served eight. Switched on and off in one program, four runs each, it took the senders from 26-29 µs a flow to 32-44, and the
  reducers' reads only from 1.49-1.76 s to 1.41-1.65. **So it does not yet pay.** In one segment that was looked at, other senders' bytes cut a reducer's runs to 4 to 12 flows.
  That is about the 96 kB under which a read still goes through the page cache. Lowering that to 40 kB gained nothing: 1.26-2.45 s, against 1.28-1.40. Longer runs are untried.
- **One append for a bundle's pieces,** and one search of the index for a flow that arrives whole.

On a quiet Zen 3 with 32 cores, three runs each, in turn. The later commit also has the other changes of that hour, and its threads kept only four files open.

| | Before | After | Aim |
|---|---|---|---|
| Wide stages of small blocks, 2 s, seeds 1 to 3: mean, ms | 446, 915, 1,103 | 93, 72, 124 | |
| Their gain over pooled TCP | 0.46 on a cold machine, 0.06, 0.06 | 0.64, 0.77, 0.54 | 1.5 |
| Flows of 16 kB a second | 38,000, 78,000, 30,000 | 109,000, 107,000, 112,000 | 150,000 |
| A million of 1 kB: verdict, s | 11.0, in one run | 2.5, 2.6, 2.8 | |
| The same until read | 12.6 | 4.4, 4.8, 5.0 | 3 |
| Listed flows of 64 KiB over loopback to one disk: CPU-s/GB | 4.4 to 4.5 | 2.5 to 2.7 | 1.4 |

All four aims are missed. The wide stages keep half of the cores busy, at 4.0 CPU-s/GB against TCP's 2.8. Flows of 64 KiB moved at 14 to 17 Gbps both before and after,
and those of 16 kB now move at 14, so the one disk probably limits both. That was not isolated.

## What went wrong

- The first version forgot to take a flow out of its bundle when it was offered alone. No run without faults showed it. A seeded test that
  withdraws and bars flows under loss did, and then found a count of bytes left that never returned to zero.
- A thread first kept a 4,096th of the process's descriptors. With a limit of 20,000 that is four, so 16 files in turn never found one open.
- Bundles did little for flows of 64 KiB on those cores: 116 and 129 µs, from 126 and 147. There the bytes and the sources cost most.

## What is left

A flow still has an entry in the store's index, in the member and in the transport's table of saved flows, and a listed flow was still a source of its own
in the control plane, until [sheaves](sheaves.md). The receiver's profile is flat: searches of trees are the largest item, at a ninth. Coflows' sources are opened in short turns, and
not in rank order.
